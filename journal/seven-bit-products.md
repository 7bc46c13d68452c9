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
