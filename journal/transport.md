# Transport between nodes

## Problem

A prefill moves tens of megabytes in bursts after seconds of silence, over links of 20 to 900 Mbit/s,
some of them lossy. Heartbeats and token commits must not wait behind those bursts, and standby and model
copies must not slow them.

## Design

Each (peer, channel) pair is one TCP connection that the sender opens: control, bulk, background and
probe. Separate connections rule out head-of-line blocking without a multiplexer of our own, and one
direction per connection needs no tie-break when both ends dial. The cost is 8 sockets a peer: a node
among 32 had 264 open files. QUIC was not tried; Debian 12 has no library for it that works with OpenSSL.

Only the control channel always has data in flight, so it alone detects a dead path, by
`TCP_USER_TIMEOUT` of 1.5 s, and the other channels follow its state. A connection attempt is abandoned
after 0.7 s, before TCP's own backoff begins.

## Measurements

`tools/link_benchmark` between hosts of the `office-local` testbed, on a shared 32-thread virtual
machine with a load average near 20. Times are in ms for successive transfers, each after 1 s of idling.
Wi-Fi has 2 ms delay, up to 10 ms jitter and 0.1% loss.

| Transfer | CUBIC | BBR | BBR, restarted after idling (chosen) |
|---|---|---|---|
| 10 MB, wired 900 Mbit/s | 97 to 123 | 95 to 105 | 98 to 103 |
| 10 MB from Wi-Fi 300 | 834, then 2,384 to 3,770 | 443, then 310 to 326 | 422, then 309 to 324 |
| 3 MB to Wi-Fi 100 | 557, then 1,013 to 1,592 | 359, then 271 to 280 | 337, then 280 to 285 |
| 5 MB from Wi-Fi 300, just after a spell at 20 Mbit/s | 2,392, 1,760, 1,706 | 1,168, 543, 377 | 310, 182, 164 |
| 10 MB to each of three wired peers | 243 to 292 | 197 to 314 | 201 to 294 |

- **BBR** by itself is worth up to 10 times on lossy Wi-Fi. An unprivileged process may select it only
  if a sysctl allows it, so the systemd unit arranges that.
- **The restart** selects Reno and then BBR again, which puts BBR back into its start-up phase and keeps
  the window. By itself it gains 3.8 times on the first transfer after a link recovers, and costs about 3%
  on the steady 100 Mbit/s link. BBR has no slow start after idling, so its weakness is the opposite one: it
  remembers a low rate for too long.
- **Background yielding.** With 10 MB of background traffic queued just before it, the wired bulk transfer
  took 182 to 196 ms without the gate and 97 to 109 ms with it. The gate shuts only while bulk traffic uses over a
  third of the link, so a bulk transfer that a slow peer limits does not starve the copies to other peers.
  The receiver applies the same gate to its reads, since its link is the bottleneck as often as the sender's.
- **Control latency.** With four senders saturating one 20 Mbit/s receiver, the longest control round trip
  was 45 ms. Those four bulk flows did not share evenly (1.3 to 4.5 s for equal transfers; CUBIC 1.2 to
  6.3 s). That was left alone, because the planner does not give such a node a late slice.

The sender spends about 2 ms of CPU a megabyte, and `perf` shows about the same at the receiver: 60% in
the kernel, 22% in AES-GCM and 9% in libc, mostly copies through Asio's TLS buffers. Driving OpenSSL
directly could save only that last part, so it was not done.

## Wrong guess

`asio::co_spawn` can start a coroutine inside the call. A sender therefore dialled before its address was
set, and handlers could run inside `Transport` methods. `SpawnCoroutine` now always posts.
