# A failed `init` left a CA of its own

**Found by** the tester of the model and selection fixes. `init` failed at its model on a second machine, which then joined the cluster. No client trusted that node's certificate.

**Cause.** `init` created the CA before it downloaded and loaded the model, and any node with a `ca.key` signs for itself.

**Fix.** It creates the CA after the model has passed its checks. Deleting a `ca.key` in `join` was rejected, because an operator can have restored it there.

**Test.** `test_failed_init_leaves_no_authority_for_a_later_join` in `tests/operations/test_certificates.py`.
