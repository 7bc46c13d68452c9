# A failed model change deleted the copy in use

**Found by** the tester of the model and selection fixes.
`set-model` named the same weights with other sampling defaults. A node with under 1 GiB free reported that it kept its model, but had deleted its files, and never started again.

**Cause.** Both models have one hash, so the new copy went into the directory in use, and [a copy that cannot be written](model-copy-filled-disks.md) is deleted.

**Fix.** Such a copy gets a directory of its own, named by a hash of its files. A repeated change with the same files writes nothing.

**Cost.** A change of only the defaults copies the whole model, like any other.

**Test.** `test_change_of_only_the_sampling_defaults_never_damages_the_copy_in_use` in `tests/models/test_model_files.py`.
