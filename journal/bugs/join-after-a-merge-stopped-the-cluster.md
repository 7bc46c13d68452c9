# A join stopped every member after a merge of the cluster's own archive

**Found by** the operator tester. All six members exited with "a restore has replaced its cluster", for good.

**Cause.** An archive lists its own cluster as a predecessor, and the merge stored that entry. A joining node that got the catalog in several pages had the entry before its cluster's ID. It rejected the members, and proved to them that they had a successor.

**Fix.** A node uses no predecessor's tokens until it knows its cluster's ID. A merge also leaves the entry out, which alone would not help a cluster that has it already.

A joining node of 0.3.0 still did this to a cluster in which 0.3.0 had made such a merge. A member with that entry now ignores a proof from the address of a node that is not upgraded.

**Rejected.** Emptying the entry. That would travel in archives, and outrank the entry by which a real successor stops this cluster.

**Cost.** Such a cluster is stopped only by a successor at the address of an upgraded member.

**Tests.** `test_join_after_the_merge_of_an_own_archive_stops_no_member` and `test_released_node_that_joins_after_its_merge_stops_no_member`.
