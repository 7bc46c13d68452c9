# Leases and `/health` on a saturated CPU

## Problem

`test_leases_survive_saturated_slow_links_and_busy_cpus` failed beside other jobs, because `/health` took over 2 s, and nodes on saturated CPUs had lost their leases.
A copy of the test timed each request for 15 s: six nodes on one CPU, saturated links of 20 Mbit/s, four busy loops, and more of them in sessions of their own. The host was busy too.

## Which thread waited for what

From `schedstat`, `perf record` with context switches, and the kernel's count of dials:

| Thread | Finding |
|---|---|
| The six event loops | They ran for 55% to 68% of the CPU, at real-time priority, before every other thread. Two fifths of that were TLS handshakes |
| Their handshakes | Up to 300 in 15 s, all on the probe channel. A probe that timed out closed the connections of both directions, even one that was still being dialled. That failed the opposite probe, which closed them again. This host's OpenSSL policy prefers P-384, whose key agreement costs 26 times that of X25519 |
| HTTP threads and the relay thread | With 30 more busy loops they waited 29 and 70 ms for each turn on average. `/health` needed an HTTP thread, the event loop, the relay and an HTTP thread again |
| An event loop, blocked | Only in `malloc`, for up to 275 ms, and in its `io_context`'s mutex, for 53 ms, behind a preempted holder |
| The store's thread | No lease waited for it |

The first guess, a priority inversion, was wrong for the leases: with real-time priority none was lost, even beside 60 busy loops. Without that permission they were lost beside 20,
because the handshakes used up the node's share of the CPU, and an exchange then outlasted the lease.

## Changes

1. A late probe closes only its own direction, and lets a dial continue.
2. `/health` replies from the readiness of the event loop's latest tick, if that is under 100 ms old. Otherwise it asks the event loop as before, so a frozen or paused node does not pass.

They were measured together, in alternating runs. Only the first can change the dials, the leases and `/v1/models`.

| Load | Figure | Before | After |
|---|---|---|---|
| 20 loops, no real-time priority | `/v1/models` refused for a missing lease | 28 of 38; 22 of 38 | 2 of 85; 6 of 65 |
| | Dials | 241; 232 | 113; 141 |
| 30 loops, real-time priority | `/health`, median | 76; 110; 131 ms | 54; 58; 61 ms |
| | `/health`, slowest | 0.76; 0.91; 1.53 s | 0.66; 0.73; 0.48 s |
| | `/v1/models`, slowest | 1.25; 0.99; 1.57 s | 1.24; 1.03; 0.79 s |
| | Event loops' CPU time | 8.4; 8.3; 8.5 s | 7.2; 7.2; 7.6 s |
| | Longest stall of an event loop | 323; 470; 355 ms | 112; 216; 167 ms |

Beside 150 loops, no lease was lost, and the slowest `/health` took 2.0 s: one turn of an HTTP thread.

## Rejected or not done

| Option | Why |
|---|---|
| Time slices of 0.3 ms (`sched_setattr`) for threads of normal priority | Tried beside 60 loops: the slowest `/health` took 1.25 s instead of 0.61 s, and leases without real-time priority were lost as before |
| Real-time HTTP threads | Any client could then take the CPU from the event loop and the machine's other programs |
| X25519 whatever the host's policy says | That choice is the administrator's |
| A heap of the event loop's own | [One heap](resident-memory.md) bounds the resident memory, and the stalls are far below the lease's 4 s |
| Letting a late check drain in place of a reset | It would remove most remaining handshakes, but would occupy a link of 0.5 Mbit/s for 2 s for each partner. It is the next step for nodes without real-time priority |
