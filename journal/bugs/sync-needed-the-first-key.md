# `sync` deleted and replaced nothing with a later key or a program key

**Found by** the clients' tester. Deleted files stayed, changed ones had two versions, and each run ended with status 1.

**Cause.** It compared the sources' person with the ID of its key, which equals the person's only for their first key.

**Fix.** It reads `person_id`. No other client uses the key's ID for the person.

**Cost.** None.

**Test.** `test_another_key_of_the_person_continues_the_sync`.
