# A worker never converted wrong weights again

**Found by** the workers tester. It got no work, so no answer was wrong.

**Cause.** A worker's `Membership` has no peers, so nothing disputed its digest.

**Fix.** It applies the storage nodes' rule to their reports, which its parent sends.

**Test.** `test_worker_converts_wrong_weights_again`.
