# Damage to the end of the write-ahead log went unnoticed after a power loss

**Found by** the reader of the journal, in the limits of [the first fix](lost-write-ahead-log.md). A test reproduces it: it keeps `records.db` as of its last sync, and cuts one byte off the log. The store opened without its last acknowledged write.

**Cause.** Only the first frame count after a checkpoint was synced, so a power loss left an old count.

**Fix.** Each commit syncs the count after the log. The order matters: a count that is ahead of the log would make every power loss look like corruption.

**Cost.** A second sync of one page in each commit, before its acknowledgement. If that sync fails, the commit still counts, with the earlier count.

**Test.** `LogOwnershipTest.DamagedLastCommitAfterAPowerLossIsCorruption`.
