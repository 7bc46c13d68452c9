# The steps to join a removed machine again failed

**Found by** the operator's tester, who made a storage node a laptop as the manual said.

**Cause.** The steps erased the data directory only. The configuration file keeps the node ID, which is removed for ever.

**Fix.** The manual and both error messages name the configuration file. Rejected: a new ID for every empty directory, because a node with a new disk keeps its ID.

**Test.** `test_removed_machine_joins_again_as_its_error_says`.
