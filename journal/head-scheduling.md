# Moving attention heads to another node

## Problem

A stream on a slow or busy node can miss 10 tokens/s, and a prefill can fall behind. Another node can
compute some KV heads' attention, at the price of a round trip in each layer. The question was where
that beats moving the whole session, and doing nothing.

## Design

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Who keeps the rows | Both nodes. A late or dead server then costs one timeout and no recovery | Only the server: less memory, but its crash needs a rebuild |
| Who decides | The home node, which measures its own round trips and steps | The scheduler, which knows only its own round trips |
| A decode's server | The ready standby, which has the context | Any node: the copy then costs as much as moving the session |
| The server's priority | Below all its own work, so it never makes an admitted request late | A CPU reservation |
| Queries and outputs on the wire | Floats | Int8 queries: a quarter of the bytes one way, but a second entry into the kernels |

The model is, for each layer, the later of the home node's remaining attention and the reply. Heads
move for a predicted gain of 15%, unless moving the session is predicted to be better. After 30 steps
they return unless the measured step is shorter.

An exchange costs about 160 µs a layer on loopback: with almost no context, the median step of a
28-layer model went from 3.0 ms to 7.4 ms. The model adds 150 µs to the measured round trip. A guess
that the event loop waits behind the compute thread on a shared core was not confirmed: a 100 µs
scheduler slice for it changed nothing.

## Decode

`head_benchmark`, two nodes of one pinned thread (int8 peak 0.2 TOP/s, about 20 GB/s), 900 Mbit/s.
Tokens/s, median and range of three runs. Four such clusters ran at once on 32 otherwise idle threads.
On a host with other work, one configuration varied by a factor of two, and nothing could be concluded.

| Case | Condition | Nothing | Session moves | Half the heads, forced | Cost model |
|---|---|---|---|---|---|
| granite-4.0-350m, 12,233 tokens, compressed | Wired | 21.8 (15.0-25.3) | 21.3 (14.0-22.5) | 21.4 (18.8-23.8) | 22.0 (20.7-26.2) |
| | 4 ms round trip | 23.2 (23.1-25.0) | 23.4 (21.3-25.0) | 6.0 (5.7-6.0) | 25.8 (23.3-26.0) |
| | Busy owner | 7.4 (7.1-7.6) | 20.8 (17.5-22.4) | 6.6 (6.4-6.7) | 20.5 (20.4-25.2) |
| granite-4.0-350m, 22,366 tokens, exact | Wired | 15.9 (15.5-15.9) | 16.3 (15.8-16.7) | 17.0 (15.1-17.4) | 15.9 (15.3-16.5) |
| | 4 ms round trip | 16.3 (16.0-16.5) | 16.1 (15.8-16.6) | 5.5 (5.2-5.6) | 16.1 (12.8-16.3) |
| | Busy owner | 4.9 (4.6-5.0) | 16.3 (14.9-17.0) | 5.2 (4.8-5.3) | 15.9 (14.9-16.1) |
| The same shape with 16 KV heads and random weights, 12,019 tokens, exact | Wired | 10.6 (10.4-11.0) | 10.2 (10.1-11.1) | 12.6 (12.6-13.2) | 11.3 (11.1-11.5) |
| | 4 ms round trip | 10.6 (10.5-10.8) | 10.8 (10.0-10.8) | 5.1 (4.9-5.1) | 10.9 (10.2-11.5) |
| | Busy owner | 3.6 (3.3-3.7) | 10.9 (10.6-11.6) | 4.4 (4.3-4.4) | 10.4 (9.7-11.6) |

Heads win only where attention is most of the step, the link is wired and no node is faster: by 19%
in the last case. That is the one row in which the cost model moved heads, in all three runs. It gained
only 7% there. The likely cause is that the standby's copy, of several hundred megabytes, was ready late
in an answer of 120 tokens; that was not checked.

The expectation that a busy node is the case for head scheduling was wrong. It still runs every linear
layer, so moving the session is three times as fast.

The benchmark exposed a fault elsewhere. The decode model used a memory rate that ignored the CPU
share, so it hardly saw a busy owner. That rate is now scaled by the share. In 7 of the 36 runs with
an idle owner and session moves enabled, a session also moved once between equal nodes, for no gain.

## Prefill

First token of 4,630 tokens of granite-4.0-350m, which start on one node; the other becomes usable a
second later. The gateway can re-split in every mode.

| Condition | No head moves (6 runs) | Half the heads, forced (3 runs) |
|---|---|---|
| Wired | 20.2 to 22.2 s | 21.3 to 22.0 s |
| Busy owner | 31.3 to 32.9 s, re-split | 27.9 and 28.8 s; 43.9 s in the run that was re-split as well |

Float queries and outputs take 2 KB for each token and KV head, which cancels the gain between equal
nodes, and the cost model moved none there. On a busy owner it moved heads in one run, the gateway
re-split anyway, and the time was 32.5 s. Its other two runs took 20 s with no move of any kind, so
the load cannot have reached the working node, and they show nothing.

The gateway does not know what a head move will save when it decides to re-split. A move can therefore
postpone a re-split that then happens anyway, as the 43.9 s run suggests.
