# `set-model` missed a node that joined meanwhile

**Found by** the operator's tester. A node first started during `set-model` and lacked disk space for the new model. It kept the old one, and the command exited with 0.

**Cause.** The command waited only for the nodes in a status from before the change.

**Fix.** It ends only once a status from after its last wait lists no further reachable node.

**Cost.** One more status request.

**What remains.** The command waits up to 10 minutes for a node that dies during the change, and names it after 5 s. A node that loads a model is silent too, and an earlier return would miss its failure.

**Tests.** `test_failure_of_a_node_that_joins_during_the_change_is_reported`.
