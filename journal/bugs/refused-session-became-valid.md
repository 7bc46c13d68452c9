# A session from a clock that was ahead outlasted its lifetime, or became valid again

**Found by** the tester of the access repairs, as a lead on [the first fix](session-of-a-clock-that-was-ahead.md). That refused a session only until a day before its start, and ignored smaller errors.

**Cause.** A session had only the times of one wall clock.

**Fix.** Each node notes by its monotonic clock when it first sees a session, and erases it one lifetime later. That can end a session late, but never early, and covers the sessions of 0.3.0 too.

**Failed.** An expiry in cluster time, which also survives restarts. The tester of this fix showed that a merge, or the return of a node that had run alone, advances cluster time and signed everybody out.

**Rejected.** Erasing a session that starts after every node's clock. It misses a clock that is corrected after that start.

**Cost.** Each node reads all credentials once per sync interval, and each expired session takes one registry write.

**Limit.** If every node restarts more often than a session lasts, only the wall clocks limit it.

**Test.** `test_clock_that_was_ahead_does_not_extend_a_session`.
