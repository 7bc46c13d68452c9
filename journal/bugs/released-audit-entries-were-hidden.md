# The audit log hid the entries that release 0.3.0 wrote with a late clock

**Found by** the operator's tester, in a load during an upgrade: 149 actions lacked entries, with clocks 3 hours behind and a period of 14 minutes.

**Cause.** [The earlier fix](audit-log-hides-a-late-clock.md) added the cluster time to new entries. One without it still expired by its wall-clock time alone.

**Fix.** Such an entry gets the cluster time of its batch, which is that catalog entry's version. One that release 0.3.0 has packed expires with its segment, by both clocks.

**Rejected.** Letting every such entry last as long as its segment. The merge of an old archive brings its batches back, and their expired entries would have had a new segment and a new period.

**Cost.** An entry that release 0.3.0 packed can be listed for up to 6 hours after its period, or for a further period if that release merged and packed it again. It was stored that long before, too.

**Tests.** `test_log_has_the_entries_of_a_released_node_with_a_late_clock`. `EntryExpiresOnlyIfItPrecedesBothTimes` had required the wrong behaviour for such an entry. `EntryWithoutAClusterTimeExpiresByThatOfItsBatchAlsoInASegment` shows that it does expire.
