# A laptop's return stopped a restored majority

**Found by** the tester of the last fixes of 0.2.2.

**How it showed.** Three nodes were restored while a `--lend-only` laptop slept, and served. With one of them off, the laptop woke, and the other two gave 503 until the third was back.

**Cause.** Two things that the laptop knew made a store that had caught up count as rolled back, and then it needed all storage nodes again.
One was a later slot of the same members, such as the one that had recorded the laptop's key. The other was a disk ID from after the backup. The tester named only the second; the script shows the first.

**Fix.** A later slot from the lost history causes a new catch-up only if it has a node that the store has not caught up with. A disk ID that the running process has drawn is newer than any that a peer can name.

**What remains.** After a restart, a store cannot tell an unknown earlier disk from a later one under a disk snapshot, and catches up again. That takes a disk that was replaced after the backup, a restore, and a restart, all while the laptop sleeps.

**Tests.** `RestoredMajorityServesWhenALaptopBringsALaterSlotOfTheSameMembers` and `RestoredMajorityServesWhenALaptopKnowsADiskFromAfterTheBackup`.
