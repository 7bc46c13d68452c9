# The repeat of an ended background request said `in_progress`

**Found by** the history tester. With the same `Idempotency-Key`, 43 of 43 repeats had that status and no output, also long after the end. A `GET` was right.

**Cause.** An unstreamed background request replied when its stream opened, before any stored token.

**Fix.** If the key opens an earlier request's response that has ended, the reply has its tokens and its final state. The nonce tells the two apart, so a first request still gets `in_progress`, however short its response is.

**Cost.** The repeat of a response that failed at a change of the model gets 409 `conflict`, as that of any other request does.

**Test.** `test_repeated_request_returns_the_ended_response`, which failed without the fix.
