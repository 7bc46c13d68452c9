# Links under load

## Problem

On six 8-core virtual machines with the `office` links (MTU 9,000), idle predictions were mostly
within 10%. At 30,000 offered requests an hour, only 42% of the admitted requests were on time, and
on-time throughput was about 1,300 an hour: less than the cluster served at 1,500 offered.

The timelines showed the cause at once. In each late request the 100 Mbit/s node had the first slice,
of 4,000 to 6,000 tokens, and finished computing it on time. Every other node then waited 2 to 6 s.
Its CPU was free long before its link was, so it looked like the least loaded node and got the largest
slices. The scheduler did track when that uplink should be free, but from its own predictions alone,
with a measured rate of 119 to 144 Mbit/s. The error accumulated, and the transfers of consecutive
requests shared the link, which made the earlier request late too.

## Options

Each row adds to the one before, except where it says otherwise. One run each, of 90 s at 30,000 an
hour with the same arrivals; the last is 120 s at 35,000. Unseen 12,000-token contracts, 4 s deadline.

| Change | Admitted | On time | On time an hour | Predictions within 15% |
|---|---|---|---|---|
| None | 77 | 41.6% | 1,280 | 10% |
| Workers report unreceived subscribed bytes as backlog; the planner always uses 85% of each link | 84 | 81.0% | 2,720 | 33% |
| The 85% removed, the backlog computed at 80% of the rate, and the planner uses half of each link once requests queue | 97 | 95.9% | 3,720 | 73% |
| The margin is at least 1.365 after six busy refusals in 5 s | 125 | 100% | 3,750 | 74% |

The closed loop needed no new message: a consumer's subscription renewal already carries the number of
layers that it has. Renewals went from 500 ms to 200 ms to keep that figure fresh.

## Wrong guesses

- A constant 85% of every link looked harmless. It failed three planner tests: idle plans were less
  balanced, and no number of machines met a 4 s deadline for the large shape. The contention exists
  only when requests overlap, so the share now depends on the backlog.
- The wider margin first counted every busy refusal. One key's refused burst then widened the margin
  for everyone else, and a test of fairness failed. Refusals for exceeding a key's share do not count.

## Left open

Transfers to one peer run in admission order, but those to different peers share the link equally; see
[first-token-path.md](first-token-path.md). The overestimate of the rate itself is in [link-measurement.md](link-measurement.md).
