# A laptop kept another model than the restored cluster

**Found by** the operator tester.

**How it showed.** All storage nodes were restored from backups that preceded the first `set-model`. A restarted `--lend-only` node was healthy and answered
with the later model, and the others with the earlier one. New nodes copied either.

**Cause.** The node's state file had the change, and the registry had none, so no node had anything to follow. A laptop that had not restarted still had the
registry's entries in memory, and passed them on.

**Fix.** A node that runs a changed model writes that change again, in an ordered write that applies only if the registry has none. So the result no longer
depends on the restart. Refusing answers on such a node was rejected: if all stores were emptied, every node would refuse.

**Cost.** The restored nodes change their model when the laptop returns.

**Test.** `test_restarted_lend_only_node_and_restored_nodes_agree_on_the_model` in `tests/models/test_model_files.py`.
