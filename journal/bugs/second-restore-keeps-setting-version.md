# After a second restore, an earlier deletion covered later records

**Found by** the tester of the markers' order. After a restore, a retention change, a "Delete all" through a laptop with a fast clock and a second restore, that laptop's marker deleted a new record.

**Cause.** A setting's version is the restore's offset plus the cluster time, but a record took only the offset. In a cluster that was older than the time between the restores, the lost setting had the greater version.

**Fix.** After a restore, records and markers take the offset plus the cluster time too. **Cost.** None.

**Test.** `RetentionTest.RecordAfterASecondRestoreFollowsTheSettingsThatItLost`.
