# A merge reported deleted files as left out

**Found by** the operator tester, in two loads that merged a set-aside store.

**Cause.** One store has only some parts of a file. The merge warned unless the cluster listed that blob, so also if the cluster had since deleted or replaced it.

**Fix.** The records of such a blob count as deleted.

**Cost.** One read of the registry for each manifest in a batch with partial files.

**Test.** `test_merge_reports_no_loss_of_a_file_that_the_cluster_has_deleted`.
