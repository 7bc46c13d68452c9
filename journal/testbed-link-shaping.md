# Link shaping in the testbed

## Problem

`office-local` needs rate, delay, jitter, loss and delay spikes on each link, changeable while running,
on a kernel without netem, and without taking CPU time from the nodes.

## Design

`tbf` on both ends of each veth sets the rate. A link gets a relay between two tap devices when it
first needs delay or loss, so wired links cost no user-space time. The bridge has its own namespace:
every testbed uses the same addresses, and deleting the namespaces removes everything. Partitions and
silent kills are nftables rules on that bridge. They pass ARP, because a failed ARP lookup would give
the sender an error, and would turn a one-way partition into a two-way one.

## Size of offload frames

Three alternating rounds of 1 s, with BBR, on a 32-core host at a load average near 19:

| `gso_max_size` | 900 Mbit/s link | 500 Mbit/s link | 300 Mbit/s Wi-Fi | Relay cores |
|---|---|---|---|---|
| 65,536 (the default) | 459 to 555 | 447 to 463 | 224 to 256 | 0.53 to 0.75 |
| 14,000 (chosen) | 738 to 833 | 449 to 476 | 266 to 271 | 0.17 to 0.20 |
| 7,000 | 784 to 814 | 471 to 477 | 248 to 279 | 0.33 to 0.37 |
| 4,500 | 564 to 617 | 436 to 458 | 219 to 264 | 0.51 to 0.57 |

Wrong guess: that 14,000-byte frames leave too little slack in a 16 kB bucket, and that smaller ones
would reach the full rate. They did not. The default is the worst, since `tbf` segments any frame that
exceeds its burst.

## Loss with offload frames

A frame holds up to nine TCP segments. Dropping whole frames at the nominal rate gives a ninth of the
loss events, in bursts. Turning offload off costs what the first row above shows. So the relay draws
the loss for each segment and splits the frame around the lost ones. At 1% loss in each direction, TCP
retransmitted 1.25% of its segments, with no header or checksum error, at 1,519 Mbit/s without a rate
limit.

## Congestion control

On the Wi-Fi links, cubic carried 35 Mbit/s of 300 and 28 of 100 (one run each), against about 265 and
97 with BBR. A figure from this testbed is therefore meaningless without its algorithm, and `status`
prints it. The cubic runs used a per-route setting, which was removed: a namespace's default can be
only an algorithm that the host allows, and the testbed reports that refusal.

## Load generator

Arrivals are open-loop and timed from when they are due, so a slow cluster cannot slow the offered
load or hide its queue. The first line of each prompt holds a run ID and a request number, which
defeats the prefix cache without a large corpus; the report prints the cached tokens as evidence.
