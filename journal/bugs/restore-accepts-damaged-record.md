# `restore` accepted a backup with a damaged record

**Found by** the operator's tester. With one flipped bit in the only backup, `restore` exited with 0. Repair later read that row, the store failed for good, nothing was answered, and
the logged remedy would have dropped the only copy of 96 of 300 records.

**Cause.** SQLite's integrity check covers the pages' structure, not the rows' checksums. The only remedy for one bad row was to discard the database.

**Fix.** `restore` reads every record and refuses if one is damaged, because a second copy of the backup may be intact. With `--accept-loss` it erases just those, which is also the
first remedy for a running node's corruption.

**Cost.** `restore` decrypts every record. Damage to the catalog, the state or a record's summary is refused, and has no partial remedy.

**Test.** `test_backup_with_one_damaged_record_is_refused_or_loses_only_that_record`.
