# A removed node answered lists without records

**Found by** the tester of clients' histories, three times under load.

**Cause.** A removed node keeps its lease for up to 4 s after the others have cut it off. A list took whichever replies arrived, and
there were none.

**Fix.** The first member that rejects the node as removed ends its lease ([details](unannounced-backup.md)). A list in the moment before
that gets 503, because every list needs replies from a majority.

**Cost.** None.

**Test.** `test_removed_node_answers_no_list_without_its_records`.
