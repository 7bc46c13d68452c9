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

That still erased the later records of a predecessor that was off while its successor ran, because its cluster time was behind. Restores and merges now store, for each cluster, the time of the latest record in their inputs, and a marker states that time in place of its own.
A time in each record's metadata was the first idea, but one entry for each cluster needs no new field. The cost: a record of a clock that was ahead outlasts a deletion that preceded its merge.

A cluster that 0.3.0 restored lacked the entries. Each upgraded store now writes them for the other clusters' records that it holds, and deletions use them once every storage node is upgraded.
Deriving one time from the restore version was the first idea, but merges of 0.3.0 bring later records and leave no trace.
No fix is possible for a marker that 0.3.0 has written: it has erased the records whose times would bound it. A record that is dated after the marker's wall clock is then either a later one, or an earlier one from the clock that was ahead.
Ignoring the marker would bring the second kind back. A deletion during the upgrade has the same limit, because a store of 0.3.0 reports no times.

**A related lead.** A merge took over the latest time of its source's clocks, which with a jump of cluster time expires the cluster's own records. An input's time now counts only up to now, or up to its latest record.

**Still open.** A generation that a whole majority lost in an unnoticed rollback leaves no trace.

**Tests.** `EmptyIdCoversAGenerationThatHungDisksHaveLost`, `MarkerOfATrialRestoreKeepsLaterRecordsAfterAClockWasAhead`, `MarkerKeepsLaterRecordsOfAPredecessorThatWasOff`, both also after a restore by 0.3.0, and `ClockThatWasAheadCountsOnlyUpToNowOrToItsLatestRecord`.
