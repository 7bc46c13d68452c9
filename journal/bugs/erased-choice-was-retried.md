# The Python client repeated a request whose choice was erased

**Found by** the tester of the client's choices. With `n=3` and `store=False`, a reader paused for 25 s after its node was lost. The client repeated the request 332 times in 120 s, and then reported that no node made progress.

**Cause.** The records had expired, so the repeated request started new responses. The client took their IDs for a node's protocol error, and tried the next node.

**Fix.** It raises `ApiError` with the code `not_found` at once, as a resume of one choice does.

**Cost.** None. The new responses are started once, and stop with the connection.

**Test.** `test_choice_that_is_erased_before_a_failover_gives_not_found`.
