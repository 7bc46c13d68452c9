# An unlimited retention period was refused

**Found by** the operator tester's upgrade script, whose set-up failed: `settings retention_days=0` got 503 unless an admin had set a limited period before.

**Cause.** The fix of [the order of retention limits](longer-retention-revives-records.md) wrote the largest 64-bit integer for an unlimited period, and peers drop a message with
an integer above 2⁵⁰. No test set 0 first, and the unit tests' cluster did not validate its messages.

**Fix.** The entry has 0, as every other unlimited period on the wire. A cluster of one node could store the old value, which no later member would have accepted, so loading
converts it. The unit tests' cluster now validates every message. No other field carries that constant.

**Cost.** None.

**Tests.** `test_extreme_values_apply_on_every_node` and `RetentionTest.UnlimitedPeriodThatAnEarlierReleaseStoredReachesOtherNodes`.
