# After a restore, a shorter retention period missed some records

**Found by** the operator's tester. 14 and 18 records from the second before the confirmation kept 30 days instead of 60 s.

**Cause.** A regression of [an earlier fix](second-restore-keeps-setting-version.md). After a restore a record's setting version follows cluster time, so it exceeded that of a setting which its node had not learned yet.

**Fix.** There, a retention setting's version is two lease periods ahead. A node that has not learned it by then has no lease, unless a majority took over 4 s to store it; such a record keeps its own period.
Rejected: a version that is constant between restores, because several nodes raise the offset with different clocks, and a record with a version above the winner's would escape every later "Delete all".

**Cost.** A setting that a restore loses within 8 s of its change can supersede a later one, if a node that was away brings it back.

**Test.** `RetentionTest.ShorterPeriodAfterARestoreCoversARecordFromDuringItsChange`.
