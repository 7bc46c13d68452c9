# `up` could not add a node after a removal

**Found by** the operator's tester. The cluster never became ready.

**Cause.** The new node got the first secret, which the removal had replaced.

**Fix.** It gets a file of its own with the current one.

**Cost.** None.

**Test.** `test_up_adds_a_node_after_a_removal`.
