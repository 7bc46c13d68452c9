# A clock that was behind restored an expired account's program keys

**Found by** the tester of the access repairs, as a lead. A regression of [the suspension for end dates](clock-jump-revoked-program-keys.md).

**Cause.** The node that ran the directory sync saw an unchanged end date in its future, and took that for the correction of a clock that had been ahead.

**Fix.** Heartbeats carry the sender's wall clock. A suspension lasts while any reachable node's clock is past the end date.

**Rejected.** Letting only the suspending node end it: the keys would stay suspended once that node is removed. Cluster time: it stops while the cluster is off, so it cannot show that a date has passed. `ClusterClock::GetLatestUnixMs`: it never falls after a correction.

**Cost.** 6 bytes in each heartbeat. Keys stay suspended until the clock that is ahead is corrected, or its node is off.

**Limit.** If every reachable clock is behind, or the right ones are on nodes of 0.3.0, nothing shows it.

**Not a bug.** The lead also named a node of 0.3.0. That release never rewrites a program key, and does not match a suspended key's hash.

**Test.** `test_one_clock_before_the_end_date_restores_no_program_key`.
