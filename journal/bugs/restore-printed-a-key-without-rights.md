# A restore printed an admin key without admin rights

**Found by** the operator tester. The first admin had been linked to an office account in no admin group. The new key got 403, all others were disabled, and `up --restore` never became ready.

**Cause.** The restore tested the role of the person's first key, and rotated the last one.

**Fix.** It creates a new admin unless the last key is an admin's too.

**Test.** `test_restore_creates_an_admin_if_the_first_one_is_none_any_more`.
