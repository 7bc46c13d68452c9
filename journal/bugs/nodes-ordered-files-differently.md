# Two nodes ordered a matter's files differently

**Found by** the storage tester. A file was detached and attached again, and one node restarted later. A list that continued on that node returned 3 of 7 files.

**Cause.** The file's first position was in each node's memory, and ordered the listed files.

**Fix.** The attachment stores the position in its manifest, which alone orders a listed file. A deletion's log line has the position, so the attaching node knows it although it never listed the matter, or has restarted.

**Rejected.** Expiring the memory leaves the nodes in disagreement until then. A registry entry for each deleted file would be permanent.

**Limit.** The file moves to the end, on all nodes alike, if its node runs 0.3.0, or has restarted and over 64 changes of the deleting node have followed the deletion.

**Test.** `test_nodes_order_a_reattached_file_alike_after_restarts`.
