# Measuring a node's spare CPU

## Problem

Plans must reflect within 3 s that other programs have taken a node's CPU, even if the node is idle, and an
idle cluster must not refuse its first request because of a low start-up estimate.

## The share that other programs leave

| Option | Result |
|---|---|
| Only the rate of recent prefills | Blind while the node is idle. A node that one slow prefill excludes is never measured again |
| Idle time from `/proc/stat`, with a fixed floor of 0.4 when none is left | On a host with a load average of 34 on 32 threads, nodes reported 0.35 to 0.5 TOP/s while their prefills ran at 1.0. The other programs had a lower priority, which idle time cannot show |
| Idle time; when too little is left, the threads' own run and wait times from `schedstat`, or a 40 ms trial at their priority if they were not computing (chosen) | See below |

Four threads on four processors of a shared host, in which other work alone left 0.5 to 0.98:

| Added load on each processor | Reported share | From the kernel's weights |
|---|---|---|
| One busy loop | 0.25 to 0.35, from the second sample on | 0.39 |
| Three | 0.12 to 0.18 | 0.18 |
| One at nice 19 | 0.39 to 0.67 | 0.98 |

The trial runs only under contention, and then asks for 5% of the threads' time. A version 2 control
group's quota caps the share; version 1 groups are not read.

## Busy loops in other scheduling groups

With a `setsid` busy loop on each of a node's four processors, its slices took 2.4 to 2.9 times their
prediction. The guess was that the 40 ms trial ends before the kernel has divided the group's weight among
the processors. That was wrong, and the meter is unchanged. On Linux 7.3 with autogroups:

| One busy loop on each processor | An idle node's `seqsplit_cpu_share`, six samples from 1 s on | A 3,000-token prefill's rate, relative to no load |
|---|---|---|
| Each in its own session | 0.16 to 0.20 | 0.19 |
| In one other session | 0.32 to 0.45 | Not measured |
| In the prefill's session | Not measured; the meter alone gave 0.29 while four spinning threads got 0.28 | 0.43 |

In a 600 ms trial against loops in their own sessions, the first 10 ms gave 0.20 to 0.40 and the last
360 ms 0.16 to 0.18. A longer trial would cost more CPU and correct little. The rows were measured at
different times, on processors that other work also used.

The factor does appear if other busy processes share the node's session, because an autogroup's weight is
divided among all processors on which it runs. One thread got 0.49 of a processor against a `setsid` loop, and
0.20 once three processes of its own session ran on three other processors. The nodes of `seqsplit up` share a
session, so a loaded node loses weight whenever the others compute, which no trial on an idle cluster can show.
The testbed starts each node in its own session. The original experiment was not repeated that way.

## The start-up estimate

A warm-up prefill measures the rate in the planner's own unit, which a share of the int8 peak would only
approximate. That rate depended on the length: granite-4.0-350m on four threads gave 1.6 to 2.0 TOP/s at
768 tokens, 2.1 at 2,048 and 3.1 at 4,096. The first version used 768 tokens and reported 1.3 to 1.8 TOP/s
for nodes whose first real slices ran at 2.1 to 2.6. The warm-up now has a slice's length, and stops after
four layers and 0.4 s, so that a large model starts quickly too.
