# A removal without a handover stopped file edits while another node was off

**Found by** the storage tester, with an emptied node, and by the load tester, with a dead one. With four of five members on, lists and edits got 503 until the fifth returned.

**Cause.** After a removal no store is restored until every member has reported, and a list counted each unrestored store as missing.

**Fix.** Such a store still has all its own copies. Its reply states the configuration in which it was last restored, and a list of files counts the nodes that were removed since then in its place. Three copies outlast one removed and one absent machine.

The tester of the fix found that a replacement which joined meanwhile counted as missing too. It has all its own copies as well, so it counts as present beside such stores.

**Rejected.** A refusal or a warning in `remove` would take away a removal that the manual promises. `unrepaired_removal_count` misses removals while its store is off, so the number comes from the chain of digests.

**Limit.** Responses are committed on two machines, so their lists, and backups, still need the absent node. A store of 0.3.0 counts as missing, and so does a joined one for the 4 s until it is verified.

**Test.** `test_library_works_after_the_removal_of_an_emptied_node_with_another_off`, which also requires a 503 once a third machine is missing.
