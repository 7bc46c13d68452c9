# The backup of one node lacked the records of its outage

**Found by** the operator's tester. The first of three machines returned from an outage, `doctor` had no warning, and its backup had 186 of 4,800 records.

**Cause.** The manual said that one node of three has all records, which holds only once repair has ended. Neither a stop nor `doctor` looked at repair.

**Fix.** The manual backs up every storage node, so each committed record is in the copies without any wait. With up to three storage nodes, each catalog exchange also says whether the peer has repairs left, and a stop waits for them within its 30 s. `doctor` warns of records with too few copies.
Reusing the restoration's rounds was rejected, because they force a repair of every open record at each stop.

**Cost.** Up to three backups instead of one. A stop during a repair takes up to 30 s.

**Tests.** `tests/backups/test_backup.py`, and `ReturningNodeAwaitsCopiesUntilItHasEveryRecord` in `record_repair_test.cc`.
