# A laptop stopped a restored cluster

**Found by** the tester of the membership fixes. The [fix for returning lost nodes](unannounced-backup.md) had caused it.

**How it showed.** Every storage node was restored from a backup that predated a removal. The node concerned said that it was removed,
and the others waited for it without end.

**Cause.** A `--lend-only` node keeps removals in its state file, but its catalog only in memory. After a restart it told the node of a
removal that the others could no longer learn.

**Fix.** A node reports only the removals of its catalog, which reach the other members too.

The laptop still [refused that one node](laptop-refused-restored-node.md).

**Cost.** None.

**Test.** `test_restored_cluster_serves_beside_a_laptop_that_knows_a_later_removal`.
