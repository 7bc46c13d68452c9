# Paths that drop full-size packets

## Problem

A tunnel can drop packets above its MTU without an ICMP error. TCP connects and the TLS handshake fits, but the first full segment is never acknowledged. The control connection then timed out after 1.5 s, was dialled again at once,
and stalled again. Such a node was never ready, and `doctor` blamed a firewall.

## Options

| Option | Verdict |
|---|---|
| `net.ipv4.tcp_mtu_probing` | It needs an administrator, and did not help: the connection ends before the kernel lowers its segment size |
| Name the MTU in `doctor` | Not built. The node would still be lost, and `doctor` can run on another path |
| Segments of 1,200 bytes always | Not built. It costs about 1% of the payload at an MTU of 1,500, and far more packets with jumbo frames or on loopback |
| Small segments after a stall (chosen) | The node serves after one timeout for each peer, and the log names the MTU |

A connection has stalled if the kernel ended it after two or more retransmissions of one segment. The next dials of that peer set `TCP_MAXSEG`, which the SYN also announces for the other direction.
An outage stalls a connection too, but its next dial fails, which restores the normal size. A paused process acknowledges its segments, so it causes no stall.

## Costs and limits

- An outage that ends between the timeout and the end of the next dial, 0.7 s later, leaves small segments until that peer is next unreachable, and a needless warning.
- After a peer's restart, the stall happens once more.
- A worker node dials both directions, but notices only the stall of a connection on which it sends. That case was not run.
- HTTP clients behind the same path are not helped.

## Test

`test_node_serves_behind_a_path_that_drops_full_size_packets`, at 1,280 bytes.
