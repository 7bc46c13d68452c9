# Reads of log probabilities exceeded the memory bound

**Found by** the clients' tester. 32 concurrent streams of one stored answer took 970 MB, with a limit of 621 MB.

**Cause.** Only a request that generates took the quota of log probabilities.

**Fix.** Reads and resumes share a quota of their own. A resume of a running answer returns its share once it has caught up. The peak is now 405 to 447 MB.

A resume was first [charged for its token limit](logprob-read-quota-errors.md).

**Cost.** About 25 of those 32 reads get 503 `busy`. A waiting read still holds its record's tokens for up to 2 s.

**Test.** `test_reads_of_log_probabilities_share_a_quota`.
