# A bulk deletion missed a record after hung disks, and erased later ones in a merge

**Found by** the reader of the journal, in the limits of [the earlier fix](bulk-deletion-without-clocks.md). Both were reproduced with the real replication code in `TestCluster`.

**The missed record.** If a majority's disks hang, a generation's entry in their memory is enough. After their restart, with the holders off, a deletion knew no such generation.

| Option | Result |
|---|---|
| Always wait for the disks | A person's first request gets 503, which was the bug before |
| Refuse a deletion while two nodes are off | A hung node's restart looks like any other, so this would refuse ordinary deletions |
| Cover every unknown generation by its time | After an unnoticed rollback and a clock fault, it would erase later records |
| **Flag such a generation, and give each deletion a marker for all flagged ones** | Chosen. The flag names the markers that precede it, and travels with the holders |

Nodes of 0.3.0 carry both entries and ignore them. The flag also covers the undelivered record of a gateway that was cut off. The cost is up to two more markers for each person.

**The erased records.** Between histories a marker reached up to the latest time that any clock had ever shown. Now it reaches up to its writer's wall clock, and beyond that only as far as cluster time agrees. The latter still covers restored records from a clock that was ahead.

**Still open.** If a clock was ever ahead, and the predecessor was off while its successor ran, the predecessor's later records precede the marker by both measures. A fix needs the time at which each record entered the successor, in its metadata.
A generation that a whole majority lost in an unnoticed rollback leaves no trace.

**Tests.** `EmptyIdCoversAGenerationThatHungDisksHaveLost`, `MarkerOfATrialRestoreKeepsLaterRecordsAfterAClockWasAhead`, and the expected failure `test_merged_bulk_deletion_keeps_later_records_of_a_predecessor_that_was_off`.
