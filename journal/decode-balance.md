# Decoding at the memory bandwidth

## Problem

One stream of granite-4.0-350m at 12,000 tokens on 4 threads first read memory at 49% of the measured
bandwidth. The method of comparison is in [int8-attention.md](int8-attention.md). Figures are shares of
the bandwidth that the same threads measured in turn with each variant.

## Attention on one thread

| Prefetch of the next KV block | Share |
|---|---|
| None | 31% |
| One burst before the block, into the second-level cache | 37% |
| The same, three blocks ahead | 37% |
| One burst, into the first-level cache | 43% |
| **Four portions, between the stages of the work** | 76% to 82%, where the burst had 50% to 56% |
| The same, two blocks ahead | 76% to 79% |
| The same, with blocks at ascending addresses, as the engine allocates them | 87% to 98% |
| The same, with the prefetch loop unrolled by 4 | 72% to 74% |

Huge pages were the first guess, and gained only 3 points. The unrolled loop was landed before its
result was read, and reverted. It probably hides the constant stride from the hardware prefetcher.

## Several threads

While working, threads then ran at the bandwidth, but they were idle for 23% of a decode step.

A matrix of 1,024 outputs is 16 panels. A task of one panel prefetched half a panel past its end,
which another thread then read again. For one row of 1,024 x 1,024:

| Change | 4 threads | 8 threads |
|---|---|---|
| Prefetch distance 32 KiB, 4 tasks a thread | 53% | 43% |
| Distance 8 KiB | 75% | 63% |
| Distance 8 KiB, 1 task a thread | 79% | 61% |
| **Distance 8 KiB, up to 16 tasks a thread** | 98% | 68% |

The last row has the same tasks as the second at this size, so the difference between them shows the
noise. At 4,096 x 4,096, where the tasks differ, 16 a thread gave 92% and 104%, against 81% and 88%.

Attention has 4 KV heads to divide. A block's maximum, sum and value product depend only on the query
and the block, so any thread can compute them as a partial, and only the fold is ordered. Partials cost
more: they skip nothing, and they cross between cores.

| Scheme | 3 threads | 4 threads | 8 threads |
|---|---|---|---|
| Whole heads where they divide evenly, else partials for every block | 58% | 62% to 65% | 42% to 44% |
| **One thread folds each head from the front; idle threads take partials from the back** | 79% | 63% to 72% | 53% to 56% |

Partials for every block on 4 threads gave 40%, against 53% for whole heads. Prefetching the partials
in the fold gained nothing. Stealing also needs no rule for heads of unequal length.

## Waiting on a busy machine

Threads spin for 200 microseconds before they sleep. Tokens per second at 1,024 tokens, two runs each,
on a host with other load:

| While spinning | 4 threads and 4 busy processes on 4 cores | 8 threads on 2 cores |
|---|---|---|
| Every thread yields | 33, 28 | 82, 55 |
| No thread yields | 41, 38 | 32, 38 |
| No thread yields, 40 microseconds | 41, 45 | 41, 49 |
| **Workers yield, the caller does not** | 45, 42 | 78, 110 |

## What remains

The default model decodes at 71% to 80% of the bandwidth on 4 threads, and the 8B shape at 83% or more.
A layer of the default model takes about 0.3 ms and has about nine parallel loops. The waits at their
ends and the serial quantisation between them are 18% of the threads' time.
