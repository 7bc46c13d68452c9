# Zones: shared channels and uplinks

## Problem

The planner gave each node a link of its own. On one Wi-Fi channel of 300 Mbit/s, twelve idle laptops used 96% of it for link probes: each
probe slowed the others, which then repeated and grew. Plans sent spans between two stations, which crosses the channel twice, or between
stations that client isolation separates.

## Probes

| Option | Assessment |
|---|---|
| The scheduler grants each probe | A failing link must be noticed in 3 s, also the scheduler's own. Not built |
| A budget of bytes | Competing probes move few bytes in much time, so a storm would last longest. Not built |
| A budget of time, divided by the nodes of the zone (chosen) | Checks get 0.6%, measurements 0.2% and repeated surveys 0.3% |

Real traffic near the estimate replaces a check. A node without budget still follows a collapse below 25 Mbit/s, and its end, from checks alone.

In the testbed, 32 idle workers behind NAT and client isolation used 2.4 to 3.1 of a channel's 300 Mbit/s, in eight intervals of 20 s, heartbeats included.
They had started at once, and their survey first took 78% of it for 90 s. Their own first measurements competed, and gave a median of 61 Mbit/s; the survey raised it to 282.

## Inference

| Option | Assessment |
|---|---|
| Subnets, round-trip times or the interface's type | A floor's uplink changes none of them, and WSL2 hides the interface. Not built |
| Correlate the rates of real transfers | It learns only from late requests, and transfers wait for compute most of the time. Not built |
| Run two flows alone and together (chosen) | 260 ms each, one measurement at a time in the cluster |

A node whose sending and receiving compete is on a channel, and it joins the channel of a node that it competes with. If two flows between four wired
nodes compete, an uplink separates their senders from their receivers, and every other node is then compared with a flow across it. Until its survey, a
lent machine is assumed to share one channel with all such machines.

In the testbed, six real nodes on three busy processors found the channel of `office-shared` (267 of 300 Mbit/s) in 17 s and the floors of
`two-floors` (929 of 1,000) in 19 s. They found no zone in `office-local`, whose Wi-Fi links are separate.

A first threshold, 85% of the sum of both rates, put a simulated Wi-Fi node on the wrong floor: 300 and 900 Mbit/s on a 1,000 Mbit/s uplink reach 83%.
The loss is now compared with the slower flow's rate.

One sample for each flow was too few. On a channel of 40 Mbit/s and a starved host, 6 of 10 surveys were wrong: the new nodes' own link measurements lowered a flow's
lone rate, so the joint rate looked like the sum. The survey now waits 5 s for a new node, defers all routine measurements, and repeats a lone flow until two values agree.

**Limits.** Only one uplink is inferred. With one wired machine, the survey cannot tell whose link is half-duplex, and counts all machines as one channel.

## Planning

Each transfer is charged to every shared capacity on its path, including the link of a worker's parent. Plans use 80% of a capacity. The closed-form
estimate charges them too, or only wide plans would reach the simulation. The search is a heuristic, so it runs separately for the wired storage nodes,
for each site and for all nodes. The scheduler keeps each admitted request's link time until its prefill ends.

Simulated first-token seconds of the idle office with both Wi-Fi machines on one channel, as the slower of two requests:

| Tokens | Four wired machines | Six, channel ignored | Six, with zones |
|---|---|---|---|
| 1,000 | 1.21 | 2.27 | 1.02 |
| 1,600 | 1.86 | 3.05 | 1.59 |
| 3,000 | 3.51 | 4.20 | 2.90 |
| 12,000, lossless | 16.4 | 22.1 | 13.2 |
| 12,000, compressed | 15.1 | 10.8 | 12.2 |

The last row is a loss: the channel just carries the six-machine plan, but not within 80% of its rate.

Seven searches, which also tried each site without its channels, took 11 ms for 1,600 tokens on 64 workers. Four take 5 ms, and 8 ms on 250, with predicted
times within 1%. For 12,000 tokens they take 15 and 22 ms. Without zones, these figures are 2, 3, 6 and 7 ms.

## Sixty-four workers

Simulated with the 8B's times: five storage nodes and 64 workers on two floors, half of them on one 300 Mbit/s channel a floor. One worker is suspended every 5 s,
for 30 s. After 330 s for the survey, 417 prompts of 1,600 tokens arrive at 5,000 an hour, with answers of 200. The time to select passages is not included.

| Uplink | Zones | On time in 4 s |
|---|---|---|
| 1,000 Mbit/s | Surveyed | 416, 411, 417 and 417 with four seeds: 99.6% |
| 1,000 Mbit/s | Ignored, though the parents' links still count | 395 |
| 100 Mbit/s | Surveyed | 208 |

Every miss was a busy refusal. **The last row is open.** Its survey had not reached six workers and had missed the channel of two. The choice of a standby
also ignores zones, so its copy can cross the uplink. Neither cause was confirmed.
