# On saturated CPUs, healthy nodes declared each other unreachable

Six nodes on two saturated CPUs once lost their leases on and off for 45 s, with no fault.

Six `random:tiny` nodes, 12 clients and 60 busy loops on two CPUs gave a milder form: about 30 false failure detections in 25 s, and once a 503 for a missing
majority. The log showed event loop stalls of up to 3.8 s in which the thread had run for 2 ms. Its [real-time priority](../event-loop-priority.md) did not help, because it was blocked.
The first guess, that exchanges with an unreachable peer are not renewed in time, was wrong: each such period lasted only milliseconds after the stall.

`perf record -e cs --switch-events` attributed the blocked time of the six event loops in 8 s:

| Blocked in | Time | Cause | Change |
|---|---|---|---|
| `pthread_cond_signal`, to wake an HTTP thread | 3.4 s | glibc 2.36 waits there until the threads that it woke earlier have run | One relay thread posts to the HTTP threads |
| The mutex of its own `io_context` | 2.5 s | `asio::post` wakes the loop while it holds that mutex. The loop preempts the holder, which then waits behind every busy loop | Other threads signal an eventfd |
| The call table's mutex | 0.6 s | A preempted holder | Priority inheritance, also for the input and event queues |
| `malloc` | 0.15 s | The single heap's lock | None |

| Two alternating runs of 25 s each | Before | After |
|---|---|---|
| Nodes declared unreachable | 25; 34 | 0; 0 |
| Stalls of over 100 ms | 137; 134 | 15; 23 |
| Longest stall | 3.6; 3.8 s | 0.57; 0.58 s |
| Completed answers | 26; 25 | 17; 16 |

The three changes were measured together. Fewer answers complete under that load, presumably because the relay thread also waits for a CPU.
The 45 s were not reproduced, and no test covers the inversion, which needs real-time priority and a saturated host.
