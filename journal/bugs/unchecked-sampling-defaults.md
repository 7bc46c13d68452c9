# A corrupt copy of the sampling defaults changed one node's answers

**Found by** the operator's tester. One flipped bit in a copied `generation_config.json` turned the temperature from 0 to 8 on that node.

**Cause.** A start checked only the model hash, which omits the sampling defaults. A joining node also used any local model with the same name and hash.

**Fix.** A copy has a manifest with every file's SHA-256, which each load checks. A local model replaces a copy only if all its files equal the offered ones.
The model hash could not be extended, because records and calibration tables store it. A copy of 0.2.0 is taken as it is at the first start, and a model
that a node's own configuration names is [compared in heartbeats](local-sampling-defaults.md).

**Test.** `test_changed_sampling_defaults_are_copied_again` in `tests/models/test_model_files.py`.
