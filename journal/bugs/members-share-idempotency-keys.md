# Members shared idempotency keys, and a matter's deletion signed a colleague out

**Found by** the access and load testers. A member's first use of a key got 422 or a colleague's response. A waiting question in a deleted matter got 401.

**Cause.** The record's principal stood for both its owner and its author.

**Fix.** In a matter, the stored key also names the author, except in a review's steps. A deleted matter gives 404.

**Cost.** Such a request first looks for its author's record under the plain key, which release 0.3.0 stored. During an upgrade, a retry on a node of 0.3.0 does not find a response of a later release, and generates another.

**Tests.** `test_members_have_their_own_idempotency_keys` and `test_deletion_of_a_matter_gives_a_waiting_question_status_404` in `tests/library/test_lost_access.py`.
