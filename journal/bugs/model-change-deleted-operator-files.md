# `set-model` deleted the operator's models

**Found by** the code reviewer and the operator's tester. With a model in `DATA_DIR/models/NAME`, `set-model` on it loaded the model,
deleted its files and every other model there, and never returned.

**Cause.** After a change, a node deleted every entry of `models/` whose name was not the new model's hash.

**Fix.** A copy gets a manifest before its first byte. A node deletes only the files that a manifest names, in a directory whose name is a model hash,
and never a copy from which the current or the configured model is loaded. That last case is real: `set-model` on a copy with other
`--weight-bits` changes the hash and keeps the files. The name alone was rejected as evidence, because an operator can choose any name.
A copy of 0.2.0 that is in use gets its manifest at the next start. An abandoned one stays on the disk.

**Tests.** `test_change_deletes_the_nodes_own_copies_and_nothing_else` and `test_copy_stays_if_the_new_model_is_loaded_from_it` in `tests/models/test_model_files.py`.
