# Spare standbys

## Problem

With one standby, a crash leaves about ten of 26 sessions without one: those that the node owned, and
those that it was standby for. Each then needs 110 MB copied from its only holder, during the very
seconds in which takeovers and a re-split prefill need the links. A move also gave up the standby until
the target had its copy. [successive-crashes.md](successive-crashes.md) has the earlier measurements.

## Options

Each row is one run of `scripts/faults table` on `office-local`, with a subset of the rows, while four other
CPUs compiled. The `kill` row kills node0 to node5 in turn, about 10 s apart. Single runs show causes, and
do not establish small gains.

| Option | `pause`, ready standby: gap | `kill`: worst gap of each trial |
|---|---|---|
| One standby (992a7d6) | 0.2 to 1.52 s | 2.2, 1.9, 3.3, 9.5, 21, 2.9 s |
| Two, the second copied from the first at once | 0.25 to 2.3 s | 1.6, 1.4, 1.6, 28, 20, 1.2 s |
| Three, sources drawn by uplink rate, no spare started during a prefill | 0.3 to 1.15 s | 2.2, 1.6, 1.7, 6.0, 38, 1.3 s |
| The same, but the first spare does not wait for prefills (chosen) | | 2.0, 1.7, 1.6, 1.6, 36, 1.3 s |
| The same, with rebuilds kept off slow links | | 1.4, 1.5, 1.6, 32, 5.4, 1.7 s |

The second row made the `pause` row worse. Replacing spares at once cost half a CPU at each end, beside
the takeovers and the prefill. With three standbys, one crash makes no copy urgent.

On six real machines with 26 sessions, the worst gap of one trial each:

| Fault | One standby | Three |
|---|---|---|
| Partition of the three slowest links from the others | 13.5 and 9.7 s | 2.2 s |
| The same one-way partition | 15.7 s | 2.6 s |
| Spans held by one node | 3.4 GB | 5.0 GB |

## Why the fourth or fifth kill still costs tens of seconds

Spans are in memory, so each kill empties a node. After four kills in 35 s, every wired node has been
emptied, and all 26 sessions, 2.9 GB, must have been copied in between. The byte counters of the links
showed 110 to 130 MB/s in all during that time, about a third of it prefills, and the remaining holders are
the 500 and 300 Mbit/s nodes. So some sessions end with one copy, on one of those two, and its crash
recomputes them at about 2 s each, beside the other streams' decode.

| Option | Why it was not built |
|---|---|
| Keep the copies on disk, so that a restarted node returns with them | It would solve this, and the restart of all nodes too. But writes of 100 MB/s would share a disk with the `fsync` that every token waits for. It would also write an estimated 60 GB a day to each SSD for the small model, and put keys and values at rest, where deletion must reach them |
| Keep them in shared memory | It survives the testbed's SIGKILL but no real crash of a machine |
| A copy on every node | It moves the failure to the fifth kill, for a third more memory and traffic |

## Other findings

- After a restart of all nodes, 27 of 29 rebuilds chose one owner, because each gateway saw the same idle
  view. The owner is now drawn by a hash of the response ID. On real machines that changed nothing (median
  30 s, worst 51 s; 17 sessions on one node), probably because few links are measured 0.3 s after a start.
  The recomputation alone would give 25 s and 42 s.
- A rebuild that queued for 3 s looked stalled, restarted, and went to the back of the queue. It now keeps
  its position.

## Wrong guesses

- Copies were to pause explicitly during prefills. The transport's gate already yields the link; it was
  the CPU that they took.
- Taking the fastest ready standby as the source made one node the source of nearly all copies.
- Polling in the core was thought to dominate the event loop. It is about a quarter; the kernel's network
  path is half.

## The whole table, before and after

Trials that met their target, one run each. The second run also has the changes of
[keeping-slices-in-a-re-split.md](keeping-slices-in-a-re-split.md) and [event-loop-priority.md](event-loop-priority.md).

| Figure | 992a7d6 | ab015ad |
|---|---|---|
| Missed targets in all | 26 | 16 |
| Pause or kill, ready standby, 1.5 s | 9 of 12 (worst 2.0 s) | 10 of 12 (worst 3.2 s) |
| The same otherwise, 4 s | 10 of 12 (worst 21 s) | 11 of 12 (worst 34 s) |
| A request in prefill | 7 of 12 | 9 of 10 |
| CPU taken, 0.5 s | 1 of 6 (worst 1.5 s) | 3 of 6 (worst 0.54 s) |
| A node leaves, other clients | 6 of 6 | 4 of 6 (worst 0.6 s) |
| Slow link, gap | 6 of 6 | 5 of 6 (1.8 s) |
| Double kills with a gap under 7 s | 0 of 6 | 4 of 6 |

The slow link may be a cost of the spares. Each owner now sends its new blocks to three nodes, about 9 MB/s,
and a link that drops to 20 Mbit/s is flooded until it has been measured and the spares have expired, which
takes 5 to 7 s. Letting the background channel yield to a delayed control channel would address that; it was not built.

## Alternated runs

The old and the new binary ran alternately, three times each, while two other CPUs ran tests during the
first three runs. Each cell has nine trials, or the three runs' medians.

```sh
scripts/faults table history.jsonl --documents contracts/ --rows slow-link,cpu-load,pause \
    --nodes node0,node1,node2 --slow-link-duration-s 9
```

| Figure | 5f0f75f | ab015ad |
|---|---|---|
| Missed targets in each run | 9, 10, 9 | 5, 1, 2 |
| `pause`, ready standby, 1.5 s | 2 met; 1.38 to 2.23 s | 9 met; 0.74 to 1.35 s |
| `pause`, delay of a prefill | 6 met; median 2.46 s, worst 4.0 s | 8 met; median 1.18 s, worst 3.2 s |
| `cpu-load`, 0.5 s | 0 met; 0.66 to 1.85 s | 7 met; 0.26 to 1.0 s |
| `slow-link`, gap | 9 met; worst 0.73 s | 8 met; worst 1.19 s |
| `slow-link`, rate | 6 met | 6 met |
| First token beside 26 sessions that have just started | 2.17, 1.96, 2.12 s | 2.40, 2.26, 2.15 s |

The last row is a cost of about 9%. Those sessions were still copying their spares.
