# One Idempotency-Key got two responses in a partition

**Found by** the history tester. In a 3-3 partition, one request on each side with the same key got a response each.

**Cause.** The minority side answers for 4 s under its lease, and looked for the key only among the nodes that it reached.

**Fix.** A key counts as new only with the [replies of a majority](missing-list-replies.md), so the minority side answers 503.

A later tester found that a key could also change its response. A gateway that was cut off wrote a record to its own disk only, the client's retry got
another, and after the link returned the key selected the one with more tokens. It now selects the later one. The undelivered record stays in the
person's list until it is deleted or expires.

**Later.** A key still got a second response while all copies of the first were absent, until [a majority decided it](key-decided-by-a-majority.md).

**Tests.** `OnlyTheMajoritySideConcludesThatAKeyIsNew` and `KeyFindsTheRetryAndNotTheLongerRecordThatNobodyReceived` in `RecordListingTest`.
