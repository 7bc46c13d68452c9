# Attending from the encoded spans

## Problem

Six 16 GB machines held 18 of 25 sessions on different contracts of 12,000 tokens under `retrieval-70`, and 24 under `clusters-20`.
A node has 4,102 MiB for sessions. These are the bytes of one session whose last slice has 1,600 tokens, computed from the sizes of a token:

| MB | `retrieval-70` | `clusters-20` | Reserved before | Reserved now |
|---|---|---|---|---|
| The earlier slices, decoded | 666 | 437 | Always | Never |
| The same as spans | 281 | 177 | Until a file or the standby has them | Always, once for all sessions of a document |
| The index of those spans' blocks | 2 | 2 | | Always |
| The last slice's rows | 144 | 144 | Always | Always |
| An answer of 4,096 tokens | 369 | 369 | As it grows; admission checks the limit | The same |
| The last slice and the answer as spans | 134 + 344 | 134 + 344 | Until a file or the standby has them | The same |
| The standby's copy of all spans | 415 + 344 | 311 + 344 | Until it has files | The same |
| **The owner at the answer's limit: before; now** | **1,179; 796** | **950; 692** | | |

So a node admitted three or four sessions, and now admits five or six.

## Options

| Option | Result |
|---|---|
| Do not hold both forms | Already so under pressure, but the form that stayed was the larger one |
| Share decoded blocks among the sessions of a document | Nothing for different contracts. Shared spans give the same without a second mechanism |
| Multiply the packed codes directly | Other bits: a decoded row is rounded to 8 bits with its own scale. Not built |
| Always decode each block into scratch memory | The simplest, but attention is several times slower on few cores (below), also on an idle node |
| The spans are the session's state, and their decoded form is the ledger's first reclaimable role (chosen) | Below |
| Keep the last slice and the answer only as spans too | It would end their duplicate, which is reclaimable already, and slow every step. Not built |

[An earlier entry](standbys-on-disk.md#options) rejected this without a measurement.

A task starts with its spans alone, and its prefill decodes one layer at a time into the same slabs. So no first token or takeover waits for the page faults of
a whole cache. If a sixth of the budget then stays free, the task decodes one more layer in each step.
An owner now always has its inputs, which removed detached spans, the standby's alternative sources, and the placements that could stall.

## Sessions

25 requests, one every 17 s, with an answer limit of 4,096, in the simulated office. The crashes are 40 s apart. One run each.

| | `retrieval-70`, 0.2.4 | Now | `clusters-20`, 0.2.4 | Now |
|---|---|---|---|---|
| Admitted; with a ready standby | 18; 18 | 25; 25 | 24; 24 | 25; 25 |
| First crash: longest pause; standbys after 40 s | 1.5 s; 14 | 1.5 s; 25 | 2.0 s; 17 | 1.7 s; 23 |
| Second crash, likewise | Over 40 s; 8 | 3.2 s; 9 | Over 40 s; 16 | 23 s; 10 |

The first run of the second crash exceeded a budget by 4 MB: the newest blocks of saved copies could not be reclaimed, and I had stopped
evicting a stream for memory that is not a stream's. Such a copy is now dropped.

Six real nodes shared three cores, with a quarter of the layers and of the budget (`random:granite-3.3-8b,layers=10,heads=8,hidden=256,feed_forward=256`, 1,137 MiB).
0.2.4 refused the 25th session, and after two kills only 20 of 24 continued. Now all 25 continued, and had ready standbys 40 s after each kill.
Resident memory grew by at most 1,165 MiB, against a bound of 1,393.

## The cost

That stand-in has almost no weights, so its steps are all attention, and the first version delivered a sixth of 0.2.4's tokens a second at full memory.
Each block took 5 µs to decode. These are the minimum times for one block of 64 rows in cache, on a busy Zen 5 host, in µs:

| Version | 3-bit rows | Clusters | Lossless | The same on AVX2 |
|---|---|---|---|---|
| Three indirect calls a vector, and scalar transposition | 5.1 | 7.2 | 2.4 | 7.9; 9.8; 2.4 |
| Vector transposition of a whole block | 5.0 | Not used | 1.6 | 8.1; not used; 1.9 |
| Also one kernel for a batch of rows, and clusters as whole blocks (chosen) | 2.4 | 3.1 | 1.6 | 4.1; 4.1; 1.8 |

I had expected the transposition to be a third of the time. A block has 1,024 vectors of about 15 operations, so about 1 µs should be possible.

In the [published benchmark](../docs/internals/memory.md#twenty-five-whole-contracts), the fastest steps took 79 and 97 ms with the first version, 48 to 71 ms with these kernels, and 44 and 74 ms with a prefetch of the next block.
The host's load hides that last gain. In a profile, the functions that first read a block fell from 25% to 15% of the samples.
