# Members shared idempotency keys, and a matter's deletion signed a colleague out

**Found by** the access and load testers. A member's first use of a key got 422 or a colleague's response. A waiting question in a deleted matter got 401.

**Cause.** The record's principal stood for both its owner and its author.

**Fix.** In a matter, the stored key also names the author, except in a review's steps. A deleted matter gives 404.

**Cost.** Such a request first looks for its author's record under the plain key, which release 0.3.0 stored.

**Tests.** `test_members_have_their_own_idempotency_keys` and `test_deletion_of_a_matter_gives_a_waiting_question_status_404` in `tests/library/test_lost_access.py`.

**A regression of the first fix.** A tester found that during an upgrade, a repeat on a node of 0.3.0 generated a second response, which the upgraded nodes then returned too. While a storage node reports 0.3.0, a new record now has the plain key, unless a colleague's record has that. Such a request reads one more header, and two members who first use one key at the same moment collide, as in 0.3.0. A node that has been off since the gateway started counts as upgraded. Test: `tests/library/test_mixed_releases.py`.
