# A node with a full disk restarted without end

**Found by** the code reviewer and the operator's tester. During `set-model`, a node with a full disk restarted about 30 times in 40 s, and the command never returned.

**Cause.** A failed write of `state` was only logged. The node restarted to load a model that its state did not name, and began again. The guard against
a model that crashes its node, and a change of address, relied on the same write.

**Fix.** Those operations use `StateFile::CommitState`, which changes nothing unless the write succeeds, and they fail with its error. What has to take
effect even on a full disk, such as a peer's removal, still applies in memory, and its write is now retried every 5 s. Failing those too would have kept a removed node connected.

**Test.** `test_node_that_cannot_write_its_state_fails_the_change_without_a_restart` in `tests/models/test_model_files.py`.
