# The audit log expired by a stale or a merged period

**Found by** the operator tester, by reading. Both cases then reproduced.

| How it showed | Cause | Fix |
|---|---|---|
| Three of seven nodes were cut off while `audit_retention_days` grew from 1 to 10. Two days later, the segments that only they held were gone | Unlike a record's, a segment's period can grow, and a store erased by the value in its own catalog | A store erases a segment only under a lease, with which it has every confirmed setting |
| The old cluster set 1 day after its backup. Its merge applied that to the restored cluster's log | The setting followed the rule of all settings, but applies to existing entries too | A merge never shortens the period. A restore takes a shorter one only from its latest cluster |

**Rejected.** A period for each cluster's entries, as records have. A segment can mix two clusters' batches.

**Cost.** A node without a majority keeps expired segments on its disk. An admin who had shortened the period after the backup has to repeat that.

**Tests.** `AuditSegmentOutlastsAPeriodThatGrewWhileItsHoldersWereCutOff` and `test_shorter_audit_period_of_an_earlier_cluster_is_left_out`.
