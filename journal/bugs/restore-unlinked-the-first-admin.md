# A restore unlinked the first admin's account

**Found by** the operator's tester. After the restore, that account's sign-in created an empty person.

**Cause.** The restore's admin key replaces the first admin's key, and a rotation unlinks.

**Fix.** If the first admin has an account, the key belongs to a new person.

**Cost.** That key then does not open the first admin's records, as it did in 0.3.0. Their sign-in does.

**Test.** `test_restore_keeps_the_account_of_the_first_admin`.
