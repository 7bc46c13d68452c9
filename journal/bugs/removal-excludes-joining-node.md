# A removal excludes a node that is still joining

**Found by** the operator tester. **Open.**

**How it shows.** `join` succeeds, and another node is removed while the new one still loads its model. The new node is never admitted, and the members do not
list it. A second `join` with the new secret repairs it. No record is lost.

**Cause.** A key is recorded once its node's core is reachable. Until then the node has only the secret, which the removal replaces.

**Why it is open.** Recording the key at `join` would admit the node. But a key without a member is in no status and `remove` cannot name it, so a machine could
register further keys before its own removal and return with one. A fix needs pending members that an admin can list and remove.
A second design was examined, and not built: `join` adds the machine to the member list as a node that is down, so that `status` and `remove` apply unchanged. The removal would have to trust its announced key, which any member can forge,
and each abandoned `join` would leave a member that fails `doctor`.
The manual and the output of `remove` give the remedy.

**Test.** `test_node_is_admitted_after_a_removal_between_its_join_and_its_start` in `tests/known_bugs/test_known_operations.py`, an expected failure.
