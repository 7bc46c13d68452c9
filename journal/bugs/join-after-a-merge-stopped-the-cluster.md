# A join stopped every member after a merge of the cluster's own archive

**Found by** the operator tester. All six members exited with "a restore has replaced its cluster", for good.

**Cause.** An archive lists its own cluster as a predecessor, and the merge stored that entry. A joining node that got the catalog in several pages had the entry before its cluster's ID. It rejected the members, and proved to them that they had a successor.

**Fix.** A node uses no predecessor's tokens until it knows its cluster's ID. A merge also leaves the entry out, which alone would not help a cluster that has it already.

A joining node of 0.3.0 still did this to a cluster in which 0.3.0 had made such a merge. A member with that entry now ignores a proof from a process that has the key of a member of 0.3.0.

**Failed attempt.** Ignoring every proof from such a member's address. The tester of the fix restored a survivor at its own address, and the replaced majority went on accepting revoked keys. A rejection has no cluster ID, but a restore creates a new key.

**Rejected.** Emptying the entry. That would travel in archives, and outrank the entry by which a real successor stops this cluster.

**Tests.** `test_join_after_the_merge_of_an_own_archive_stops_no_member`, `test_released_node_that_joins_after_its_merge_stops_no_member` and `test_cluster_that_merged_its_own_archive_stops_for_its_successor`.
