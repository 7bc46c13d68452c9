# A change of the retention period after a restore advanced cluster time by decades

**Found by** the tester of the replication fixes, before the release. After all nodes were restored and `retention_days` was set, one wall clock
that was a year ahead for a few seconds erased every earlier record on all nodes.

**Cause.** Two fixes conflicted. A restore [adds the wall clock to registry versions](absent-node-undid-changes.md), and a
[retention limit](longer-retention-revives-records.md) took the setting's version for a cluster time, which every node then adopted. Earlier records
rested on the wall clock alone, and context erasures and the deletion markers of 0.2.0 expired at once.

**Fix.** A limit has the cluster time of its change. That alone let an absent node bring back a limit from the time that the restore lost, which then
shortened new records. So limits are ordered by the versions of their settings, and none applies to a record that is newer than a later change.

**Cost.** A change between two unlimited periods also writes a limit.

**Tests.** `WallClockJumpErasesNothingAfterARestoreAndAPeriodChange` and `LimitThatARecoveryLostSparesTheRecordsOfALaterPeriod` in `RetentionTest`.
