# A backup copied over a crashed node was corrupted

**Found by** the operator's tester, in 4 of 4 tries. `restore` exited with 0 in two.

**Cause.** The backup of a stopped node has no write-ahead log, so the crashed process's log stayed. SQLite replays any log with valid
checksums, and put newer pages into the older file.

**Fix.** Each opening puts a random ID into the database's header, and each transaction repeats that page in the log. A log with another ID
is overwritten before anything is checkpointed. `restore` also runs SQLite's integrity check, for files that release 0.2.0 left.

**Rejected designs.** Deleting the log in `restore` loses records if the backup was taken after a crash, and does nothing without that command.
An ID in a file beside the log cannot tell which of the two a copy has replaced.

**Cost.** One more page of 4 KiB in each commit, with no further sync.

**Test.** `LogOwnershipTest`.
