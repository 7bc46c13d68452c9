# A delivered record was deleted after a second restore

**Found by** the tester of [the deletion of losing records](losing-record-stays.md), in the code. No release has it. In a cluster that had been restored before, a node crashed between a keyed record's write and the vote on its key, and
the other two were restored from backups. The survivor then deleted the only copy of the delivered record.

**Cause.** A record from before a restore is exempt from that deletion, which was tested by comparing its setting version with the latest restore's wall-clock time. After a first restore, a setting version is that restore's time plus the cluster's whole
age. So a second restore or recovery exempted nothing, unless the time between the two exceeded that age.

**Fix.** A keyed record has the version offset of its creation, and is exempt once the catalog has a greater one.

**Cost.** 8 bytes for each keyed record of a restored cluster.

**Test.** `KeyDecisionTest.DeliveredRecordIsKeptAfterARestoreHasLostItsVotes`, which now also runs after an earlier restore.
