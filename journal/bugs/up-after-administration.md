# `up` did not start after `drain`, `remove` or `set-model`

**Found by** the operator's tester. After `drain` or `remove`, `up` waited for ever. After `set-model`, it exited when given one more node.

**Cause.** It waited for every node to be healthy, which a drained or removed one never is, and passed its `--model` to the new node.

**Fix.** It reads the nodes' state files first. It does not start a removed node, accepts a drained one that sees its peers, and lets a node that is added after
`set-model` copy the cluster's model.

**Tests.** `test_up_starts_after_a_node_was_taken_out` and `test_up_adds_a_node_after_a_change_of_the_model` in `tests/operations/test_restarts.py`.
