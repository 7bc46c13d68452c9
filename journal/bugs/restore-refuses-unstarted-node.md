# `restore` refused a backup from directly after `init`

**Found by** the tester of the operators' fixes. It reported an empty `records.db`.

**Cause.** The [check for an empty store](restore-accepts-empty-database.md) read the state's version, which is 0 until the first start.

**Fix.** A store is empty only if it has no state at all.

**Cost.** None.

**Tests.** `test_recover_names_a_corrupt_state_file_and_works_after_a_start` restores such a backup.
