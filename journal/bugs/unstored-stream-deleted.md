# An unstored response was deleted before its client had it

**Found by** the history tester. A `store: false` stream that broke near its end got 404 on its resume. A repeated request was deleted 10 s after
the first connection closed, while it ran. With `n=3`, a finished choice was deleted before the retry.

**Cause.** The node took "written to the socket" for "received", and its deletion timer knew nothing of other nodes.

**Fix.** A record that a client can ask for again, by its ID or its key, is never deleted automatically; it expires. Each node that delivers it renews the copies
every 2 s until the whole request ends, so expiry comes 20 s after the last delivery anywhere.

**Rejected.** A deletion marker after a delay is permanent, so it would also end the stream of a node that is cut off.

**Cost.** The record stays for 20 to 22 s after a complete delivery, and each open stream sends one small write to each storage node every 2 s.

**Tests.** `tests/records/test_unstored_responses.py`, `AnswerDeliveryTest.RetainsAnUnstoredRecordWhileAnyStreamDeliversIt` and
`RetentionTest.RetainedTemporaryRecordExpires20SecondsAfterItsCallIsClosed`.
