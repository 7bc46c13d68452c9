# One Idempotency-Key got two responses in a partition

**Found by** the history tester. In a 3-3 partition, one request on each side with the same key got a response each.

**Cause.** The minority side answers for 4 s under its lease, and looked for the key only among the nodes that it reached.

**Fix.** A key counts as new only with the [replies of a majority](missing-list-replies.md), so the minority side answers 503.

A later tester found that a key could also change its response. A gateway that was cut off wrote a record to its own disk only, the client's retry got
another, and after the link returned the key selected the one with more tokens. It now selects the later one. The undelivered record stays in the
person's list until it is deleted or expires.

**Still open.** If all copies of the first response are on machines that are then cut off or switched off, the majority starts a second one. Only those
three stores know the key. Refusing every key while two nodes are absent would stop a majority from serving. So would refusing a key that a
majority has seen claimed: a client whose node was cut off before the first token repeats its key, and has to be served. A full fix is possible, but
was not built: agree on the response's plan, seed and nonce with a majority before its first token, so that any majority can generate the same response again.

**Tests.** `OnlyTheMajoritySideConcludesThatAKeyIsNew` and `KeyFindsTheRetryAndNotTheLongerRecordThatNobodyReceived` in `RecordListingTest`. In `tests/test_record_store.py`,
`test_key_gets_no_second_response_while_all_its_copies_are_absent` is expected to fail.
