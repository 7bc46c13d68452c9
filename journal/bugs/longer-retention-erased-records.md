# A longer retention period erased records in a restored cluster

**Found by** the operator tester. After a merge had brought the old cluster's short period, setting a long one erased the new cluster's records. Likewise a merge dropped the old cluster's later records.

**Cause.** Each change wrote one limit with the shorter of the previous and the new period, for the records of nodes that had not learned the previous one. It also covered records of the other cluster, which were never under that period.

**Fix.** The previous period has a limit of its own, with the version of its setting, so it spares every record with a later setting version. Nodes of 0.3.0 read it alike.

**Test.** `RetentionTest.LongerPeriodAfterAMergedShortOneSparesLaterRecords`.
