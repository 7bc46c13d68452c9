# The quota for reads of log probabilities refused failovers and missed retries

**Found by** the tester of the answer fixes. After a restart, 2 of 10 resumes with about 20 stored tokens got 503 `busy`, and one stalled reader made another person's resume of 5 tokens fail.
Meanwhile 32 retries with an `Idempotency-Key` took 974 MB, with a limit of 620 MB.

**Cause.** A resume was charged for its token limit, and kept its share until a new token came, so also while its context was recomputed. Retries and cancellations were not charged.

**Fix.** The gateway states how many tokens are stored when a stream opens. A resume or retry is charged for those, and an unfinished one only until they are sent. A cancellation's reply is charged too.

**Cost.** Concurrent retries of a large answer can get 503 `busy`.

**Test.** `test_reads_of_log_probabilities_share_a_quota`.
