# A removal without a handover stopped file edits while another node was off

**Found by** the storage tester, with an emptied node, and by the load tester, with a dead one. With four of five members on, lists and edits got 503 until the fifth returned.

**Cause.** After a removal no store is restored until every member has reported, and a list counted each unrestored store as missing.

**Fix.** Such a store still has all its own copies. Its reply states the configuration in which it was last restored, and a list of files counts the nodes that were removed since then in its place. Three copies outlast one removed and one absent machine.

**Rejected.** A refusal or a warning in `remove` would take away a removal that the manual promises. `unrepaired_removal_count` misses removals while its store is off, so the number comes from the chain of digests.

**Limit.** Responses are committed on two machines, so their lists, and backups, still need the absent node. A store of 0.3.0 counts as missing.

**Test.** `test_library_works_after_the_removal_of_an_emptied_node_with_another_off`, which also requires a 503 once a third machine is missing.
