# 7-bit products for a document's rows

## Problem

The 8B model's linear layers run at 80% to 90% of the int8 peak and take most of a prefill, so tuning the tile has little left to gain.
Zen 5 has four vector pipes, and only two of them multiply.

## Options for passing the peak

A prototype on one Zen 5 thread, in samples that alternated with the 8-bit product's:

| Product | Speed | Cost |
|---|---|---|
| Strassen's algorithm, one level | 1.01 to 1.09 | Half a bit |
| **Winograd's inner product, AVX-512 VNNI**: 5 rows, 4 vectors, a plain step after each pair | 1.35; 1.02 to 1.19 beside a busy SMT sibling | One bit |
| **The same on AVX-VNNI**: 5 rows, 2 vectors | 1.25; 0.91 to 1.01 beside a busy sibling | One bit |
| **16-bit sums over 16 steps on AVX2** | 1.26; 1.14 to 1.34 beside a busy sibling | One bit |

The three are exact on the same 7-bit codes, so they have equal bits and each node can take its fastest. Samples of 0.1 ms gave Winograd's tile only 1.04 to 1.17,
probably because of a throttle at the start of heavy 512-bit work. A node therefore takes nine samples of 5 ms, on all threads at once.

| Rows at 7 bits, 8B, 1,500 tokens | KL on answer tokens |
|---|---|
| None, with other rounding as a control | 0.0026 |
| **The document's** | 0.0030 |
| The whole prompt's | 0.0055 |
| All | 0.0077 |

## Which rows

| Option | Result |
|---|---|
| All but a fixed number of tokens at each end | Needs no new message, but gives 7 bits to long questions, system messages and earlier answers |
| The documents that the routing probe finds | The probe does not run for `scope: "whole"` or a prefill call |
| **The documents that the message parser finds, without their uncertain ends** | Costs at most 600 bytes at each end of pasted text |

## Names of spans

Two questions about one document can disagree about where it ends, and a prefill call does not know the question at all.

| Where the positions go | Result |
|---|---|
| The block keys | The gateway computes those before it knows the plan |
| The layout key | A span of the last slice would serve only a plan with the same end of the document |
| **A field of the span's identity** | A span serves up to the first block with another precision. Without 7-bit rows its name is unchanged |

The planner gives reused positions the precision that they have in the cache, and only new positions that of the new request. So a disagreement costs nothing.

## Rows of both precisions

The prototype split a batch at each change of precision. That reads the weights twice in the first and the last slice, which the cost model puts at 32 rows,
about what a slice of 240 rows saves. Instead, a task multiplies each panel by its longest run of rows, which hides the read, and then by the others from the cache.

Beside a stream, the 7-bit tiles prefetch the decode step's weights as the [8-bit ones](interleaved-decode.md) do. The decode row cannot replace a row of the tile, because its
weights are not halved, so it is multiplied between two tiles.

The first version added the row and column terms only where it wrote outputs, and so not to the gate's sums. The digest test showed it, because only the
paths with unsigned codes have column terms.

## Speed

`executor_benchmark` with six slices of the 8B shape and random weights, on 8 threads of a Zen 3 virtual machine (`avx2`). The variants ran in turn, four times.
The machine's int8 peak varied between 1.11 and 1.57 TOP/s. Medians and ranges, in ms:

| Work | Release 0.2.4 | This code, 8 bits | 7 bits | Gain of 7 bits alone |
|---|---|---|---|---|
| 1,536 tokens, 6 layers | 2,438 (2,163 to 2,615) | 2,238 (2,083 to 2,305) | 1,932 (1,694 to 2,371) | 1.16 |
| 12,000 tokens, 3 layers | 8,230 (7,469 to 8,962) | 7,619 (7,326 to 8,062) | 6,592 (6,025 to 8,484) | 1.16 |
| The first 256 rows alone, 12 times | 388 (343 to 411) | 366 (334 to 405) | 369 (282 to 419) | None shown |
| The same beside a stream | 409 (379 to 465) | 390 (366 to 432) | 394 (302 to 476) | None shown |

One of the four pairs was 8% slower at 7 bits. The last two rows have 64 rows of 8 bits, and their quietest pair gained 1.2. The stream made about 9 steps a second in all three.
The product alone, in the start-up measurement's alternating samples, gained 1.22 to 1.29.

On 8 threads of Zen 5 there is only one pair for each path, with 1,536 tokens and 3 layers, from a host with seven runnable threads for each CPU:

| Path | Prefill | The product alone, twice |
|---|---|---|
| `avx512-vnni` | 1.22 | 1.19, 1.04 |
| `avx-vnni` | 1.25 | 0.97, 1.10 |
| `avx2` | 1.49 | 1.23, 1.21 |

A prefill cannot gain more than its product, so that column is mostly noise. The products agree with the prototype's beside a busy sibling: **a machine whose
threads are SMT siblings can gain little from Winograd's product.** An interleaved decode step beside 7-bit rows is tested for its bits, and was not timed.

The cost model takes 18% off the linear layers of a 7-bit row, on every node. A node that gains nothing is then up to about 15% slower than predicted,
until its measured rate follows. Reporting each node's own ratio to the planner was not built.

## Accuracy with compression

The real 8B model in 32 slices, against exact attention at 8 bits. The two steps were measured on different sets of contracts.

| Step | Tokens | Texts | Token agreement | KL | Lookups | Points lost (upper bound) |
|---|---|---|---|---|---|---|
| `clusters-20` | 5,632 | 6 | 97.7% (96.8 to 98.5) | 0.0095 | 288 | 0.3 (1.7) |
| `clusters-20-7bit` | | 6 | 97.8% (96.7 to 98.9) | 0.0097 | 288 | -1.0 (0.6) |
| `clusters-20` | 13,312 | 8 | 97.4% (97.0 to 97.7) | 0.0110 | 768 | 0.8 (2.0) |
| `clusters-20-7bit` | | 6 | 97.2% (96.8 to 97.6) | 0.0112 | 576 | 0.3 (1.3) |

The six texts start with the CUAD contracts of Bicycle Therapeutics, Corio, Impco, On2, Remark and Vertex Energy (operations); that of WPP continues the last.
Eight were planned, and the count was cut to six for time before any result was known. A text of 13,312 tokens took 17 CPU-minutes.

[Selected passages](seven-bit-passages.md) were measured later.
