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

## The start-up estimate

A warm-up prefill measures the rate in the planner's own unit, which a share of the int8 peak would only
approximate. That rate depended on the length: granite-4.0-350m on four threads gave 1.6 to 2.0 TOP/s at
768 tokens, 2.1 at 2,048 and 3.1 at 4,096. The first version used 768 tokens and reported 1.3 to 1.8 TOP/s
for nodes whose first real slices ran at 2.1 to 2.6. The warm-up now has a slice's length, and stops after
four layers and 0.4 s, so that a large model starts quickly too.
