# A private table's earlier version outlasted a backup's hold

**Found by** the operator tester, once.

**Cause.** Only a table of files that is in memory has its obsolete files erased. A person's was dropped after 10 minutes, and a hold lasts 15. The cleanup of reviews loaded it again within 6 hours, but never with `retention_days=0`.

**Fix.** A table with an obsolete file stays in memory. The cleanup runs with any period, so it finds such files 10 minutes after a restart.

**Failed attempt.** Nodes under libfaketime with a monotonic offset never became ready, so the test calls `FileTables`.

**Cost.** With an unlimited period, each node also lists every person's files every 6 hours.

**Test.** `PersonalTableWithAnObsoleteFileOutlastsTheHoldOfABackup`.
