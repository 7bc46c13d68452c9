# A background request ran after the 503 of a cut-off node

**Found by** the core tester. A gateway was cut off while it stored background responses without an `Idempotency-Key`. Some got 503, and the other nodes generated them. The manual said that they do not run.

**Cause.** The replicas had the record, but their acknowledgements were lost. So was the cancellation that the gateway sent at the deadline ([the earlier fix](refused-background-request-ran.md)).

**Fix.** Every background request now waits for its commit, as one with a key did. It gets 200 if the node reconnects in time, and never `busy` once its record is being written. If it cannot commit 15 s after its
deadline, it gets 503 `unavailable`, whose message names the response and says that it can still run. The gateway still tries to cancel it.

**What remains.** A gateway that is cut off sees the same whether its last message arrived or not, and has to reply 200 or 503 in both cases. The others must run the response after a 200, since the gateway can fail, and cannot learn
which reply it gave. A further round, such as a confirmation or a vote, only makes another message the last one. Never replying would leave the client with the same doubt.

**Cost.** The reply can be up to 15 s later than the deadline.

**Tests.** `test_request_waits_past_its_deadline_for_its_first_commit`. `test_background_request_that_runs_after_a_503_forbids_a_retry` checks the message.
