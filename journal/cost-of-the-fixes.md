# What the fixes since 0.2.0 cost a request

Four nodes of `seqsplit up --model random:tiny --threads 1` ran on an otherwise idle 32-CPU AMD EPYC virtual machine. One client sent requests to one node, 40 ms apart.
The two releases alternated for three runs each. A figure is the median of the runs' medians, with their range, in milliseconds.

| Request | Count in a run | 0.2.0 | 0.2.3 |
|---|---|---|---|
| One token | 300 | 5.8 (5.7 to 5.8) | 6.5 (6.1 to 6.6) |
| One token, with an `Idempotency-Key` | 100 | 5.8 (5.8 to 5.9) | 8.4 (7.8 to 8.6) |
| 1,000 tokens | 10 | 91 (91 to 96) | 86 (84 to 92) |
| One token after a prompt of 2,550 characters | 20 | 35 (32 to 35) | 36 (35 to 38) |
| A list of 100 records | 50 | 18 (17 to 18) | 9.9 (9.9 to 10.7) |
| A read of a record | 100 | 3.3 (3.3 to 3.4) | 4.0 (3.8 to 4.2) |
| A deletion | 100 | 9.0 (8.9 to 9.0) | 10.5 (10.2 to 10.7) |

A run took 14% more CPU time. The model is so small that these figures are almost only the cluster's overhead. The links were loopback: on a real network,
the vote on an `Idempotency-Key` also costs round trips. Real machines and models were not measured again.
