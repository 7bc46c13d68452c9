# Checking the guarantees under faults of the founder and of workers

The founder of six machines became a replica of each new record, workers got their own enrolment keys, and the executor got back-pressure.
These runs check that on real processes: `scripts/faults run` on the unshaped testbed, with `random:tiny`, one thread a node, deadlines of 30 or 60 s,
and at most seven CPUs of a heavily loaded host. Each ran once, for 2 to 5 minutes, on a development build of 0.3.0. Only the last build had the audit log.

| Cluster and memory budget | Faults | Tokens | Violations | Recomputed records, all equal |
|---|---|---|---|---|
| Six nodes, 256 MB | 3-3 partitions; the founder killed, paused, and emptied outside and inside a partition | 869,778 | 0 | 238 |
| Six nodes, 96 MB | 576 held uploads; the founder killed in a partition, emptied, alternating between halves, unable to send, and at 5 Mbit/s; all restarted | 1,127,737 | 0 | 194 |
| Three nodes and two workers, 48 MB | Workers suspended, killed, joined and revoked, also while suspended or cut off with a storage node; the founder emptied; all storage nodes restarted | 1,062,538 | 0 | 193 |
| The same; storage nodes 8 MB, workers 512 MB | The same | 1,044,812 | 0 | 462 |
| Six nodes, 96 MB | 3-3 partitions; the founder emptied; all restarted | 415,944 | 0 | None |

- The third run tested less than intended: its workers owned almost no session. The fourth forces sessions onto them through the budget, which also caused about 100 `busy` refusals.
- A 3-3 partition paused no long session for more than 1.7 s. An emptied founder that changes sides leaves no majority until the network heals, and the longest gap was then 12 s.
- A suspended worker paused a stream for 4.5 s in the fourth run. That run also replanned eight jobs because no chunk arrived, one of them before any fault. Neither cause was investigated.
