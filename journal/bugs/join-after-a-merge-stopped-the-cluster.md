# A join stopped every member after a merge of the cluster's own archive

**Found by** the operator tester. All six members exited with "a restore has replaced its cluster", for good.

**Cause.** An archive lists its own cluster as a predecessor, and the merge stored that entry. A joining node that got the catalog in several pages had the entry before its cluster's ID. It rejected the members, and proved to them that they had a successor.

**Fix.** A node uses no predecessor's tokens until it knows its cluster's ID. A merge also leaves the entry out, which alone would not help a cluster that has it already.

**Limit.** A joining node of release 0.3.0 still does this to a cluster in which 0.3.0 made such a merge.

**Test.** `test_join_after_the_merge_of_an_own_archive_stops_no_member`.
