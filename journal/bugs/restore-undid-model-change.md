# Restoring one node undid `set-model`

**Found by** the operator's tester. The node that had run `set-model PATH` was restored from an earlier backup, without that path. Every node returned to the
previous model.

**Cause.** The registry did not say whether a change had ever succeeded. The restored source took it for a new one, failed, and withdrew it.

**Fix.** A node that has started with a change writes it, with the model's hash, to `cluster/accepted_model`, and `set-model` reports success only then.
An accepted change is never withdrawn, and its source uses its own files only if they have that hash; otherwise it copies the model like any node.
A flag inside the change's own entry was the first idea, but that write could have overwritten a concurrent `set-model`.

The first version of the fix still failed where the nodes shared that path, as on one host or a file server: the others had used it in place of a copy, so nobody had
the files. They now always copy a model that `set-model` names by a path.

**Cost.** On one host, such a model takes its disk space once for each node.

**Test.** `test_restored_source_copies_the_model_from_its_peers` in `tests/models/test_model_files.py`.
