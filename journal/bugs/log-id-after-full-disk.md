# After a start on a full disk, the write-ahead log had the backup's ID

**Found by** the operator's tester, by reading the code. A backup that was copied over that node after a crash had the log replayed over it.

**Cause.** The log ID was replaced only when the store opened, and a full disk skipped that for good.

**Fix.** It is tried again before each transaction until it succeeds. A disk that accepts a transaction but no checkpoint still writes under the old ID until then, because refusing would block deletions.
That needs a log that was not empty at the start. A backup with the same ID then has that log too, and replaces the node's when all files `records.db*` are copied.

**Cost.** None.

**Tests.** `LogAfterAStartOnAFullDiskIsNotReplayedOverTheBackup` in `log_ownership_test.cc`.
