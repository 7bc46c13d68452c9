# The first token's critical path

## Problem

On six machines the idle first token took about 1.05 s, although no node computed for more than about
0.85 s. The 8B shape took 4.9 s on 20 machines that computed for 3.2 s on average.

## Method

A temporary patch logged every message and layer on every node. Clock offsets came from the least
one-way delay of each pair. The critical path was followed back from the token: wherever a task had
waited, it moved to the producer of the chunk that arrived last.

The machines were 8-core virtual machines with MTU 9,000. Their tunnels use their cores, and carried
only 200 to 550 Mbit/s on some of them. One binary gave medians of 1.09 s and 1.32 s on two sets of
machines, so only runs on the same set are compared. A run is 14 to 16 requests, or 3 to 8 for the 8B shape.

| Before any change, means | `office` | 8B shape, 20 wired |
|---|---|---|
| From the plan request to the token | 1,044 ms | 4,908 ms |
| Compute of the mean and of the slowest task | 672 and 888 ms | 3,179 and 3,877 ms |
| Chunks in transit on the critical path | 222 ms | 1,169 ms |

Tokenising took about 7 ms, the plan's round trip 12 ms, the assignment 9 ms and the first commit 13 to
22 ms. They were left alone.

## Options

| Option | Measured | Decision |
|---|---|---|
| Keep free heap memory resident between prefills | Page faults on chunk buffers took 245 ms of the event loop a request. Its faults in a run fell from 217,000 to about 20,000, and its system time from 7.2 s to 1.1 to 2.7 s on the nodes that receive chunks, on other machines | Taken |
| Set the retransmission limits before connecting | On loopback, the timeout starts at 44 ms. Set afterwards, it started at 204 ms and needed 14 exchanges to get there | Taken |
| Queue each peer's chunks by task priority, layer and position | Not measured by itself | Taken |
| A slow producer sends directly to the next task if that one's link is much faster | Removes a three-hop route that delayed one chunk by 770 ms. Not measured by itself | Taken |
| Order chunks across all peers, and pace them at 1.5 times the measured rate | `office` medians: 1.01 and 1.03 s paced, 1.03 and 0.98 s not. 8B shape on 24 machines, each run's first four requests: 3.86 to 4.34 s paced, 3.84 to 4.34 s not | Removed |
| Compute threads at nice 12 in place of 2 | 1.11 and 0.97 s; within the noise | Not taken |
| 90 times as many block moves in the search | Predictions for 16, 20 and 24 machines improve by at most 1%; planning takes 60 to 100 ms | Not taken |
| A cost for each transferred byte | About 9,000 operations a byte fitted best, and lowered the error of the 8B shape's task times from 7.9% to 6.9%. Most of it is probably the tunnel | Not taken |

The first four together, with the pacing that was then removed, gave `office` medians of 1.19, 1.01 and
1.03 s against 1.09, 1.11 and 1.05 s. The first of those runs was also the first on its machines. That
is too small a difference to claim from these runs.

## With the engine's changes

The engine changed at the same time: idle threads share nested loops, a preempted thread moves to an
idle core, and keys and values are projected before queries. These rows compare all changes with none.

| Case | Before | After |
|---|---|---|
| `office`, idle; three alternating runs; one machine at half speed | 1.33, 1.32, 1.31 s | 1.18, 1.18, 1.17 s |
| The same machines, 1,500 an hour for 90 s: on time, median, worst | 38 of 39, 1.43 s, 3.85 s | 38 of 39, 1.40 s, 3.10 s |
| Predictions within 15% in that run | 68% | 89% |
| 30,000 an hour for 45 s: on time of admitted | 45 of 45 | 50 of 51 |
| 8B shape, 24 wired, from the plan request to the token; one run each | 4.17 to 4.83 s | 3.68 to 4.34 s, not paced |
| Chunks in transit on its critical path | 795 to 1,607 ms | 400 to 696 ms |

Single runs of the final code: the 8B shape took 4.76 to 4.97 s on 16 wired machines and 10.7 to 11.3 s
on `office`. With MTU 1,500 the tunnels carried 290 to 680 Mbit/s of 900, and the idle `office` median was 1.22 s.

## What remains

- The slowest task computes 14 to 21% longer than the mean on the 8B shape, and it is another one each
  time. Boundaries are fixed when the request starts.
- Each slice lags the one before by a chunk's transit, less the work that needs no context. Late layers
  have the most retrieval heads, and on the 8B shape they fill the last nodes' links.
- On `office`, the 100 Mbit/s node can send about 1,200 tokens with their halo. That saves as much as
  its hop costs, and the planner often leaves it out.
- The first chunk ever sent on a connection stalled for 218 to 280 ms in 5 of 119 cases on 16 machines, and
  no later chunk did. Control messages passed meanwhile. A zero window from the small initial receive
  buffer would fit; that was not checked.
- Not tried: sending a layer's chunk in parts while the previous layer's last rows are computed.

## Wrong guesses

- Chunks took three times their transmission time, and I blamed copies that shared the uplink. Ordering
  them across peers gained nothing. A profile, taken only afterwards, showed the event loop in page faults.
- Folding the oldest context first would hide the nearest slice's delay. The fold order must not depend
  on the slices, or lossless plans would no longer equal one slice bit for bit.
