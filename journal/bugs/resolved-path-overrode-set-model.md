# A relative model path stopped a node after `set-model`

**Found by** the tester of the model and selection fixes.
With `model = "models/local"`, a node exited at its first start after the upgrade from 0.2.0, or once the previous model had been deleted.

**Cause.** The cluster's choice lasts until the configured model changes. Since a [relative path](relative-model-path.md) is resolved if it exists, the same configuration gave another value than the stored one.

**Fix.** A path and its resolved form count as the same value.

**Test.** `test_relative_model_path_does_not_override_set_model` in `tests/operations/test_restarts.py`.
