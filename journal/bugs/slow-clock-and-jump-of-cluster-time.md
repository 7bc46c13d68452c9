# A clock that is far behind lets a jump of cluster time expire records early (open)

**Found by** a tester's reading of `ClusterClock::HasElapsed`, and reproduced in `TestCluster` with an edited store. It was not reproduced on the real programs.

**Cause.** A record's period has to pass in cluster time and on the node's wall clock. The second test uses the absolute difference, so that a record from a clock that was ahead still expires.
A clock that is behind by more than the period passes it too. Only cluster time then protects the record, and that can jump in a merge, or at the return of a node that ran alone.

| Clocks that are 90 minutes behind, with a period of an hour and a jump of 90 minutes | Copies after 30 s |
|---|---|
| None | 3 |
| One | 2 |
| All three | 0 |

**No fix.** One node cannot tell its own wrong clock from the creator's: both give a creation time in its future, and equal values of `latest_unix_ms`. Without the absolute value, a record from a clock that was a year ahead would outlast its period by a year.
A comparison with a majority's current clocks would protect the second row, but not the third. That was not built, for lack of time.

**Test.** `test_jump_of_cluster_time_erases_nothing_on_a_clock_that_is_behind`, an expected failure.
