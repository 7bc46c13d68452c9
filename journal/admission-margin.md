# Admission margin under overload

## Problem

Under overload, nearly every admitted request is predicted just inside the limit, so any bias makes it
late. The target is 99% of admitted requests on time.

## Runs

Office links, six nodes of 2 threads, unpinned, on a host with a load average of 21 to 30 on 32 CPUs.
The same 50 arrivals of 12,000 tokens in 70 s, about twice the capacity; 100-token answers; a deadline
of 8 s, against an idle first token of 2.3 s. One run each, and the times are the gateway's.

| Version | Late of admitted | Measured over predicted: median | Range |
|---|---|---|---|
| Fixed margin of 1.14; backlog is the sum of compute times | 1 of 29 | 1.08 | 0.82 to 1.26 |
| Backlog also counts the waits for inputs | 7 of 29 | 1.27 | 0.84 to 1.74 |
| Margin follows recent errors | 5 of 28 | 1.18 | 0.92 to 1.42 |
| Decode corrected by measured steps; a calibrated plan with fewer bytes | 3 of 28 | 1.04 | 0.83 to 1.45 |

The host's speed changed by up to 1.7 times within a run, and more in the second run than in the first,
so these rows do not rank the changes, and none reaches 99%. They did show three systematic errors:

- The backlog omitted the time for which a task waits for its inputs, 10 to 25% of its span.
- Owners finished 1 to 2 s after the other nodes of the same request, because decode took more of their
  time than the model said. That is the bias that the last row removes.
- When the whole host slows, every queued request is late, and a rate average reacts only afterwards.
  The margin therefore follows the third largest error of the last 30 s. A light load has too few
  samples to raise it, which is intended: there a refusal is a certain miss and an attempt is not.

A fourth was found by reading: a node on a 100 Mbit/s link computes faster than it sends, so its
backlog ended while its uplink was still busy. The scheduler now tracks the end of its transfers.
[links-under-load.md](links-under-load.md) continues this on separate machines.

## A deadline close to the idle time

The first rule admitted a request beyond the margin only if it was within 2% of the idle prediction.
For the 8B shape on 16 machines (3.65 s idle, 4 s deadline), one generating session was then enough to
refuse the next request. Allowing half of the idle slack raised the simulated on-time share at 100
requests an hour from 60% to 91%.

## A false failover in the client

Before the first token, the Python client probes `/health`. With one probe at a time and a timeout of
1 s, the first run had three failovers without any fault, and the client saw first tokens of up to
13.7 s. The likely cause is that one lost SYN delays a connection by a second. With overlapping probes,
the next three runs had none.

## A key's share

On six real machines with 26 sessions and bursts of three, 10 of 14 refusals between faults came from the
rule that a key with a prefill in progress leaves room for another request. At least three of those keys had
only a cached or 300-token prefill in progress. Now only a prefill whose last task takes a sixteenth of the
deadline counts. Applying the rule only after a recent busy refusal would admit the others too, but the
first victim of a burst would then be the other person, so that was not built.
