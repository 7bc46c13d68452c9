# Two requests with one key waited for each other

**How it showed.** In one of 300 simulator seeds, every flex request was deferred for good on an idle cluster.

**Cause.** A waiting request and its repetition both claimed their `Idempotency-Key`, because their gateway was silent when the second arrived. Afterwards each was a duplicate of the other,
and the first kept the head of the flex queue.

**Fix.** Of two such claims, the one with the lower request key proceeds. A duplicate leaves the queue.

**Test.** `GrantsAKeyThatTwoRequestsClaimedDuringASilenceToOne`.
