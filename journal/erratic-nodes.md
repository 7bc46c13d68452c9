# Nodes whose prefills are erratic

## Problem

[On six virtual machines](routing-in-the-office.md), one had 73% steal time. It kept getting slices: 15 of 19 admitted requests were re-split
without it, and most were then refused. It still advertised 1.6 TOP/s at the end. The code had three causes:

1. A task measured its node's rate only after its last layer. A re-split stops the late task, so only the fast ones were sampled.
2. A rate under half of the start-up rate was reset after 30 s, because a node without work gets no new sample. The next request paid for that trial.
3. The rate was a mean, although a request waits for its slowest task.

## Options

| Option | Assessment |
|---|---|
| Read steal time from `/proc/stat` | An idle machine has none, and heat or swapping have none either. Not built |
| The scheduler excludes a node after two re-splits | It loses the count with its role, blames a node for its neighbour's link, and still needs a request to end the exclusion. Not built |
| Sample stopped tasks too; after two slow samples in eight, report the slowest; replace the reset by trial prefills on the idle node (chosen) | Below |

A trial is a real prefill of one second, since a hypervisor can let a 40 ms burst run at full speed. One slow sample starts the trials, so the second
usually comes from a trial and not from a request. Their interval grows by a second each time, to 45 s. Any job stops a trial.

## Result

Simulated office with the 8B's times, 20 requests 15 s apart, deadline 4 s. One node is slow in a random part of all 5 s periods. Requests on time with three seeds:

| Tokens | Slow periods, and the speed in them | Before | After |
|---|---|---|---|
| 3,400 | 75% at 0.25 | 7, 11, 14 | 19, 19, 20 |
| 3,400 | 40% at 0.25 | 16, 17, 15 | 18, 19, 20 |
| 3,000 | 75% at 0.25 | 20, 19, 13 | 20, 20, 20 |
| 3,000 | 75% at 0.12 | 20, 17, 15 | 20, 20, 20 |
| 3,000 | 100% at 0.4 | 20, 20, 19 | 20, 20, 20 |
| 3,000 | None | 20, 20, 20 | 20, 20, 20 |

The three changes were not measured apart, and the run on real machines was not repeated.

## Wrong guess

The first reproduction used 2,000 tokens, and 2,400 showed nothing either: a re-split then still meets the deadline. The fault
costs requests only when they need most of it, as they did on those slower machines.
