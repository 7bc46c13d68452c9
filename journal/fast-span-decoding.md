# Decoding span blocks for a step

## Problem

On six Zen 4 machines, 25 sessions of 12,000 tokens got 2.4 tokens/s. A step of five took 0.4 s, three to four times the read of the weights.
Those sessions [attend from their spans](attending-from-encoded-spans.md). No change here alters a bit.

A `retrieval-70` session has about 37,000 blocks in spans, of 6.4 KB at 3 bits, and 9,000 own blocks of 17.9 KB. The limits of a step of five:

| Form of the context | Bytes | At 60 GB/s |
|---|---|---|
| The weights alone | 8.2 GB | 137 ms |
| From spans | 10.3 GB | 172 ms |
| Decoded | 12.3 GB | 205 ms |

So spans are the faster form if a block costs one of eight threads under 2.4 µs.

With five layers of the 8B shape on four threads, the step took 58.6 ms from spans and 20.4 ms decoded, and its products 11 ms. The decoded step read 83 GB/s,
where the products read 109 GB/s, so it had little to gain. The other 38 ms were about 6.6 µs for each block:

| Part | Share of the decoder's samples |
|---|---|
| Levels to int8 codes | 42% |
| Transposing them, with each row's checksum | 14% |
| The header's scales and logarithms, one row at a time | 10% |
| A burst of prefetches, the search and the span's checksum | 12% |
| Validating scales and codes again | 16% |
| Starting attention for each block, and checking the block that was just written | 6% |

## Options

One thread folds 100 blocks of 3-bit rows from main memory, 35 KB apart, for four queries. Medians of 101 samples in µs a block, on a Zen 5 virtual machine
whose cores were shared with compilers. It ran about 7 vector instructions a nanosecond, and each variant's time followed its instruction count.

| Change | AVX-512 | AVX2 |
|---|---|---|
| **One pass without scalar work** (below) | 2.68 | 4.85 |
| **And the magnitudes kept from the first decoding** | 2.19 | 3.91 |
| **And the pages of eight blocks prefetched together**; of four; of 16 | 1.95; 2.00; 1.97 | Not measured |
| Huge pages in place of that prefetch | 1.90 | 3.70 |
| The packed indices multiplied directly, without the page prefetch: a prototype of the timing only | 1.57 | Not built |
| A decoded block, from main memory | 0.79 | 1.5 in cache |

**One pass.** A lane holds the indices of four consecutive components, so one shuffle serves four vectors, and the four codes fill that lane.
Two multiply-adds and a shift pack them: the rounded odd component, times 256, is a part of the addend that rounds the even one. My first constant for that was not a float;
it is one if the base is 2^23 and not 1.5 times that. The header is written with vectors. Rows at cache precision are transposed straight from the span.
A block that is used once gets no checksums, and only its first decoding validates it. Attention loads such blocks itself, so idle threads take over a part of a long head.
With the head size as a variable, a third of the kernel's instructions were scalar, so it is a template parameter.

**Magnitudes.** A row's int8 scale needs its greatest component, and so a pass of its own. The first decoding keeps it: 8 bytes a row, or 19 MB beside a session's 425 MB.
They have a checksum.

**Pages.** Spans are in ordinary heap memory, and each block lies in two or three pages of its own. A prefetch that misses the TLB stalls the thread, but several misses overlap.
This also halves the time of a block of 64 means, from 12 to 6 µs.

**Direct products** would save at most 0.6 µs more, or 14 ms of a step of five. The prototype expands indices with three VBMI instructions for 64 codes, and omits the means.
They would change bits, and so need a field of the plan, a second form of attention block and a calibration of every compression step. Not built.

**16-bit lanes** were only estimated. They would round about 23 of a block's 16,384 values differently, which a stored list could correct, and would save about 0.45 µs.

I had expected 0.6 µs for the levels and got 1.0: a core that is shared ran 2.3 vector instructions a cycle, and not 4.

| Bits | 2 | 3 | 4 | 5 | Lossless |
|---|---|---|---|---|---|
| AVX-512, µs a block | 1.83 | 1.95 | 1.93 | 2.20 | 2.2 |
| AVX2, without the page prefetch | 3.7 | 3.9 | 4.7 | 6.7 | 3.5 |

AVX2 looks up 32 levels with four permutes and three blends. Mirroring the table would halve that, but Lloyd's algorithm stops before the levels are symmetric.

## Whole steps

`executor_benchmark --compression STEP --seven-bits --sessions 5` with five layers and four threads, alternated three times on that busy host. Medians in ms.
The new build has only the first change. In both builds each session has its own copy of the spans; the benchmark used to share one, which the processor's cache then held.

| Path, step | From spans: before | After | Decoded, both builds |
|---|---|---|---|
| AVX-512, `retrieval-70-7bit` | 59.7, 54.2, 69.7 | 36.3, 36.5, 38.3 | 22.8 to 28.5 |
| AVX-512, `clusters-20-7bit` | 44.6, 39.8, 42.6 | 30.6, 28.3, 28.8 | 18.4 to 24.0 |
| AVX2, `retrieval-70-7bit` | 78.5, 72.9, 89.3 | 69.7, 65.1, 65.3 | 43.7 to 48.3 |

With all three changes the host was too busy to time. An idle Zen 3 machine (AVX2, 1.5 TOP/s, 58 GB/s) ran the same steps on eight threads, in turn with release 0.3.1:

| Step | From spans: 0.3.1 | Now | Decoded: 0.3.1 | Now |
|---|---|---|---|---|
| `retrieval-70-7bit` | 47.6, 52.8, 47.5, 45.8, 45.7, 46.0 | 34.6, 39.6, 36.6, 33.5, 33.1, 34.8 | 23.9 to 33.2 | 24.6 to 27.3 |
| `clusters-20-7bit` | 40.1, 39.4, 36.9 | 28.0, 32.2, 33.1 | 23.0 to 24.8 | 22.1 to 26.9 |

The digests of the prefills were equal. A follow-up of 32 tokens took a median of 70 ms in 0.3.1 and 80 ms now, from single samples of 67 to 82 and 72 to 100 ms.
That is not explained: decoding its blocks takes about 3 ms, and the node's scheduling was replaced between the two builds.

## What remains

These are estimates for five sessions on eight threads at 60 GB/s, from the times of one block. The six machines were not measured again.

| Part of a step | AVX-512 | AVX2 |
|---|---|---|
| The weights | 137 ms | 137 ms |
| Own rows | 13 ms | 13 ms |
| 186,000 blocks from spans; the read of their bytes | 47 ms; 22 ms | 100 ms; 22 ms |
| Tokens/s for each session, without speculation | 5.1 | 4.0 |

The read of the weights and the arithmetic of attention do not overlap, because each waits for the other. Proposed tokens share both that read and the decoding of a block.
The policy of speculation is unchanged. So is the planner's model of a step, which counts a block as its decoded bytes: 2.0 µs on each of eight threads equal that read at 72 GB/s.

## A scenario that passed by chance

Counting 8 more bytes for each index entry made `drain_with_cached_prompt` recompute its prompt: one node no longer happened to keep a cached span.
The entry is 40 bytes again, and the scenario now loses its standby just before the drain, without other traffic.
