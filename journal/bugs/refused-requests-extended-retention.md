# Refused requests extended a record's retention

The core tester abandoned streams under a retention period of 60 s. Another person's resume, which got 404, or a reuse of the `Idempotency-Key` with other parameters, which got 422,
kept an unfinished record readable at 140 s if it came every 20 s. A cancellation extended it once.

## Cause

`RecordWriter` renewed the activity time of any unfinished record that was opened for a client. The person and the parameters are in the record's header, so they are checked only after that.

## Fix

The writer renews a new record, one with an appended token, and one that a stream has held open for 1 s. A cancellation and a key's lookup never renew.

A delay alone would let a record expire under a client that resumed in its last second. So a record that expires within 2 s is renewed once the gateway has accepted the person,
as is one with `store: false`. In those cases the owner's own 422 can still renew it, and so can a token that is generated before the 422 closes the stream.

## Tests

`RetentionTest.RefusedRequestsAndCancellationDoNotRenewAnAbandonedRecord`, which fails without the fix, and `ReopenedRecordIsRenewedWithoutATokenUntilItIsClosed`.
