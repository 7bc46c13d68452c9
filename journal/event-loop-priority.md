# The event loop's priority, and gaps on a loaded machine

## Problem

With one busy loop on each of a node's four CPUs, streams may pause for 0.5 s. They paused for up to 1.5 s,
and only the node without sessions met the limit.

## The first guess: prefills

Decode got a third of the time beside a prefill, which triples a step. So the interval between two steps is
now bounded: a step of over 133 ms gets what one step in 400 ms takes, up to four fifths of the time. The
step's time is projected from its completed layers, because the previous step says nothing at the onset.

This departs from the starting design's third. A prefill beside steps of 200 ms runs at 50% of its speed
instead of 67%, and beside steps of 320 ms at 20%. The planner predicts that share, so it costs refusals, not
late answers, except for a prefill that was already running. The default model's steps take 20 to 60 ms on
an undisturbed node, and are not affected. An 8B model's are, from a few sessions on; that was not measured.

The gaps fell only to 0.6 to 0.8 s. A trace showed steps of 400 to 1,100 ms with no prefill at all.

## The cause

| `executor_benchmark`, six sessions of 6,000 tokens | Step | Share of the int8 peak |
|---|---|---|
| Alone | 17 ms | 100% |
| Busy loops in the same scheduling group | 54 ms | 42% |
| Each busy loop in a group of its own | 114 ms | 25% |

That explains a factor of 6.6, or about 300 ms for a node's sessions. The rest came from the event loop's nice
value of -10. Linux divides a group's weight among its CPUs in proportion to its threads' weights there. The
event loop weighed 15 times a compute thread, so its CPU took most of the group's weight, and the compute
threads on the other CPUs lost to the busy loops. This was deduced from the kernel's rule and the table
below, not traced.

## Options

One run, with the policy changed between groups of four trials on node0 to node3:

| Event loop | Longest gap of a client on another node |
|---|---|
| Nice -10 | 0.64, 0.70, 0.77, 0.86 s |
| Nice 0 | 0.68, 0.75, 0.72, 0.63 s |
| **`SCHED_RR`, priority 1** | 0.51, 0.34, 0.29, 0.39 s |

A real-time thread is outside the group's weight, so the compute threads keep all of it, and the event loop's
15% to 25% of a CPU no longer comes out of the node's 0.8 CPUs. The cost is that other programs cannot take
that time from it. It is one thread that blocks whenever it has no input, and it needs a permission that the
administrator grants. Without the permission it runs at nice 0.

Raising the whole node's weight would have met the limit too. It was rejected, because the machine's user
started those programs.
