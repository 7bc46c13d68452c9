# A stream ended with `not_found` after its node was cut off

**Found by** the history tester. A `store: false` stream whose gateway was cut off for 25 s ended after 1 of 3,000 tokens.

**Cause.** The gateway stopped renewing the record once the last token was generated, although no second machine had stored it. After 20 s it took its own
record for expired. Any record with a short period could end so. The stream also got no `: draining` comment, so its client did not move in time.

**Fix.** The gateway renews the record until the last token is committed, and writes it again to replicas that have expired it. Unstored streams get the comment.

**Test.** `RetentionTest.FinishedRecordOfACutOffGatewayIsCommittedAfterItsCopiesHaveExpired`.
