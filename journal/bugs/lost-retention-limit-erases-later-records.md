# A retention limit from before a restore erased later records

**Found by** the operator's tester. An admin set one minute and then 30 days, all nodes were restored from earlier backups, and a sleeping laptop woke. Ten of ten new records were erased.

**Cause.** A limit applies to records with an earlier cluster time, and a restore moves that time back. The laptop brought a limit from the lost time. The earlier fix covered only
records that followed a new setting.

**Fix.** A record stores the version offset that every restore raises, or that of the retention setting if it is greater. A limit whose setting has a lower version preceded the restore, and so the record.

**Rejected.** Comparing wall clocks would let a skewed clock decide an erasure.

**Cost.** Up to 9 bytes for each record. Records that 0.2.1 created after a restore lack the field.

**Test.** `RetentionTest.LimitThatARecoveryLostSparesLaterRecordsWithoutANewSetting`.
