# A slice's distance from the int8 peak

## Problem

On six machines, a 2,000-token slice of granite-4.0-350m ran at about half of the int8 peak. The
kernels alone reach 80% to 90%. No change here may alter a bit of output.

`tools/engine_probe/executor_benchmark` runs the slices of one document through an executor, and prints
a digest of their chunks and logits. The digest was the same before and after all of these changes.

Two hosts were used. **Zen 5** is a shared virtual machine. **AVX2** is a quieter one with AMD EPYC
cores that have no VNNI (0.15 TOP/s a thread).

## Threads

| Change | Work | Before | After |
|---|---|---|---|
| Idle threads join other threads' nested loops; one thread writes each KV block; huge pages are populated in advance (measured together) | AVX2, 8 threads, six slices, 3 runs | 10.3 to 11.0 s | 8.7 to 9.0 s |
| The same | The same on 4 threads | 18.1 to 18.7 s | 16.9 to 17.2 s |
| The same | 8B shape, 4 layers, 4 bits, 16 slices | 19.4 to 20.2 s | 19.5 to 19.9 s |
| An idle worker exchanges processors with a preempted thread | Bursts (below), 8 runs | 997 ms (951 to 1,034) | 902 ms (861 to 1,021) |
| A tile's feed-forward and next projection in one stage, without the exchange | The same | 997 ms | 971 ms (941 to 1,009) |
| The same, with the exchange | The same | 902 ms | 914 ms (838 to 948): no gain |

"Bursts" is three slices of a narrowed random model on 8 AVX2 threads, beside two processes that each
run for 2 ms of every 5 ms. They stand for a node's network threads. The model is narrowed so that a
layer is as short as on Zen 5. A first comparison with the full model was lost in the host's noise;
running the four builds side by side on rotating processors resolved it.

The kernel's load balancer leaves a preempted thread waiting while other cores spin. Pulling that
thread to the idle worker's core alone would leave two pool threads on one core, so the worker also
moves to the contended core.

## Yielding while spinning

A decode step of 5 sessions on 4 AVX2 threads, in ms. It takes 16 to 23 ms on idle processors.

| Workers yield | A busy loop on each processor | Three executors on the 4 processors |
|---|---|---|
| Always | 94 to 100 | 42 to 61 |
| Never | 58 to 81 | 42 to 85 |
| Until a yield takes 0.5 ms, then not for 100 ms | 59 to 83 | 59 to 80 |
| Always (second series) | 73 to 84 | 34 to 52 |
| **Only when a thread of the same pool was last on this processor** (second series) | 64 to 77 | 36 to 56 |

## Page faults

Touching 2 MiB took 0.11 to 0.20 ms with a huge page and 1.1 ms with small pages. After the memory had
been free for 4 s it took 5.8 to 6.6 ms with a huge page, probably because the host had taken it back.
The first plan was to shrink the idle pools and fault pages in parallel; this figure ended it. A node
now makes its pools resident at the start and subtracts them from its memory budget. The gain of that
step alone was not measured.

## The wait for context

A large model projects keys and values, sends them, and then projects the queries. Every model decodes
the chunks that have arrived while it waits for the others. Both give a slice work to do during a
chunk's delay, which one executor cannot show, so their own gains were not measured.

## Kernels

Variants were shared libraries, chosen at random every 1.6 ms inside a real prefill, with samples of the
peak loop between them. Three copies of one variant agreed within 2 points. Figures are percentages of
the peak on Zen 5; attention counts the operations of skipped blocks.

| Change | Path and work | Before | After | Kept |
|---|---|---|---|---|
| Integer maximum in the exponential | AVX-512 attention; head size 64, and 128 | 79.0, 69.2 | 80.4, 72.0 | Yes |
| One address for a row of numerators | The same | 79.0, 69.2 | 80.3, 72.5 | Yes |
| Batches of 64, 96 or 128 queries | Head size 64 | 79.0 | 79.9, 79.2, 79.4 | No |
| Exponentials ordered by operation, for 1 or 2 queries | The same | 79.0 | 79.6, 78.8 | No |
| Prefetch the numerators | The same | 79.0 | 76.8 | No |
| Each batch folds 8 blocks, to keep its numerators in cache | 4,000 exact tokens | 62.1, 64.3 | 59.1, 58.6 | No |
| Four steps an iteration, with one prefetch | AVX-VNNI feed-forward, 4 runs | 76 to 83 | 83 to 88 | Yes |
| The same | AVX-VNNI attention, 4 runs | 67 to 80 | 70 to 84 | Yes |
| The same | AVX2 feed-forward | 83.0 | 85.7 | Yes |
| The same | AVX-512 feed-forward | 88.5 | 87.5 | No |
| Chunks of 512 steps for 128 rows or more | AVX-512, 8B shape, 4 bits: gate and up, down | 71.0, 71.3 | 74.6, 73.9 | Yes |
| The same with prefetches into the second-level cache, on a quieter host | The same | 87.5, 89.2 | 91.1, 92.2 | No: one more template parameter for the same gain |
| Prefetch the next rows of activations | AVX-512 gate and up | 84.1 | 84.9 | No |
| Prefetch a task's own first chunk, and nothing past its end | 1 row, and 5 rows; 4 threads | 5.3, 24.2 | 5.4, 25.8 | Yes |

[linear-kernels.md](linear-kernels.md) had found unrolling harmful to AVX-VNNI. This version keeps the
accumulators in registers, and its loop has 88 instructions for 48 products, in place of 28 for 12.

The same attention code measured 67% to 84% in different minutes. The guess was aliasing between the
stack and the heap, but three stack offsets gave the same figures. The time of each part of the kernel
is proportional to its instruction count, which points to the other hardware thread of the core.

## Codec and sampling

| Work | Before | After |
|---|---|---|
| Decode a 5-bit key and value of size 64, AVX-512 | 74 ns | 46 ns |
| The same, AVX2 | 81 ns | 62 ns |

The levels are now selected by vector permutes. At 7 bits AVX2 became slower (84 to 118 ns). Encoding
takes 180 ns and stays as it was, at under 1% of a slice. Nucleus sampling of 100,352 logits makes
two fewer passes; it took 0.56 ms of a decode step before and 0.32 to 0.39 ms after, in separate runs.

## All changes together

Three alternating runs on AVX2, with one prefill of each slice, from commit d1c6d92.

| Work | Before | After |
|---|---|---|
| Six slices, 8 threads | 11.5 to 11.6 s | 9.8 to 10.7 s |
| Six slices, 4 threads | 20.3 to 22.1 s | 17.1 to 20.4 s |
| 16 slices of the 8B shape, 4 layers, 4 bits, 8 threads | 15.8 to 18.1 s | 15.3 to 16.6 s |

Decode steps and the 32-token follow-up stayed within the noise on that host.

On Zen 5, under heavy load from other programs that changed between runs, three alternating pairs:

| Work | Before | After |
|---|---|---|
| Six slices, 8 threads | 6.7, 7.1 and 4.4 s | 4.1, 5.7 and 2.8 s |
| Six slices, 4 threads | 10.3, 9.9 and 7.6 s | 7.6, 8.0 and 5.5 s |
| 16 slices of the 8B shape, 4 layers, 4 bits | 8.7, 9.5 and 4.8 s | 8.8, 7.9 and 4.4 s |
| The same with 8 bits | 10.6, 6.6 and 4.6 s | 7.6, 5.3 and 4.3 s |

The gain is largest beside other load. An exact prefill of 12,000 tokens on 4 idle AVX2 threads took 20.0
to 20.9 s before and 19.9 to 20.1 s after.

## What remains

Six slices are 10.2 TOP. On Zen 5, the two kernels take 83% of the samples and run at 80% (attention)
and 85% (linear layers, with their epilogue) of the peak. Quantisation, RoPE, the codec and waiting take
the rest, none over 3%. That bounds a slice at about 70% of the peak.

In a decode step on 4 threads, the output head streamed at 63 GB/s, the layers' matrices at 51 GB/s and
attention at 48 GB/s. Each of those stages lasts 20 to 80 microseconds a layer, and memory is idle at
its start and end. Prefetching the next stage's weights across the barrier was not tried.

## Zen 5 without other load

The same comparison, three alternating runs, with each benchmark on cores of its own:

| Work | d1c6d92 | 9918776 |
|---|---|---|
| Six slices, 8 threads | 2.99, 2.97 and 3.27 s | 2.70, 2.60 and 2.76 s |
| Six slices, 4 threads | 5.37, 5.20 and 6.21 s | 4.63, 5.04 and 5.68 s |
| 8B shape, 4 layers, 16 slices, 4 bits | 4.61, 3.94 and 5.35 s | 4.03, 3.89 and 4.93 s |
| The same, 8 bits | 4.80, 4.29 and 5.24 s | 4.36, 5.04 and 4.78 s |

Only the first row's gain is larger than the old range.
