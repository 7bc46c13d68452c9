# Signing out interrupted the page's "Delete all"

**Found by** the clients' tester. After the confirmation and a sign-out, 319 of 450 answers to programs remained.

**Cause.** The page deleted about 30 records a second by ID, and sent the request for all of them last.

**Fix.** That request comes first. Only records that are still listed after it are deleted by ID.

**Cost.** Their cached context is erased within seconds, instead of before the page reports the deletion.

**Test.** `test_deletion_of_all_program_records_needs_one_request`.
