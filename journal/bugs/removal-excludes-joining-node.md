# A removal excludes a node that is still joining

**Found by** the operator tester. **Open.**

**How it shows.** `join` succeeds, and another node is removed while the new one still loads its model. The new node is never admitted, and the members do not
list it. A second `join` with the new secret repairs it. No record is lost.

**Cause.** A key is recorded once its node's core is reachable. Until then the node has only the secret, which the removal replaces.

**Why it is open.** Recording the key at `join` would admit the node. But a key without a member is in no status and `remove` cannot name it, so a machine could
register further keys before its own removal and return with one. A fix needs pending members that an admin can list and remove.
A second design was examined, and not built: `join` adds the machine to the member list as a node that is down, so that `status` and `remove` apply unchanged. The removal would have to trust its announced key, which any member can forge,
and each abandoned `join` would leave a member that fails `doctor`.

**Failed attempt.** The first design was built: a member kept the key of each peer that it had admitted, also during `join`, and so recorded it and listed it in the removal. The joined machine was then admitted.
But so was a second data directory of the removed machine that had run `join` before the removal, and `status` had listed neither. It was dropped.
Both cases send the same messages, apart from a machine ID and an address that the sender chooses. So only an admin's decision can separate them, and repeating `join` with the new secret is that decision.

**Diagnostics.** The node's log said only that its secret was rejected. `status` advised to start the other machines, and `doctor` without a key checked no secret. All three now name the removal and the remedy, as the manual and the output of `remove` do.

**Test.** `test_node_is_admitted_after_a_removal_between_its_join_and_its_start` in `tests/known_bugs/test_known_operations.py`, an expected failure that also asserts these messages.
