# A drained node stored no new records, and could stop repair

**Found by** the operator and the storage testers. Of three nodes, the drained one got none of 20 new records, so its backup lacked them. With one
undrained machine left, no record was ever repaired.

**Cause.** The same flag as in [the erased copies](stopping-node-erases-copies.md): writers skipped a drained node, and repair needed two
undrained machines.

**Fix.** A drained node is an ordinary replica. Writers only rank it behind others for new copies, because it may be about to stop.

**Tests.** `DrainTest.DrainedNodesStoreNewRecordsAndRepair` and `test_drained_node_keeps_and_receives_records`.
