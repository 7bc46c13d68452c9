# A retry of a request of release 0.2.0 got 422 for its lowered token limit

**Found by** the tester of answers, with 20 log probabilities and `max_tokens` 20,000 across an upgrade.

**Cause.** A record of 0.2.0 has no fingerprint, so its sampling settings are compared. That release stored the requested limit, and the retry's had been lowered to bound its log probabilities.

**Fix.** The stored limit may also equal the requested one. Any other still gets 422. It has no cost.

**Test.** `RetryWithALoweredTokenLimitMatchesARecordWithoutAFingerprint`.
