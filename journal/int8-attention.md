# Int8 attention

## Problem

Attention is 58% of the operations of a 12,000-token prefill on granite-4.0-350m. It had to run on
int8 products, give the same bits on five instruction sets and for a query alone or in a tile, and
add little to a KL budget of 0.01, of which the linear layers were expected to take 0.007.

## Precision of each operand

A PyTorch model of the forward pass rounded one operand at a time. Mean KL from fp32 on one contract:

| Rounded | 2,048 tokens | 8,192 tokens |
|---|---|---|
| Queries and keys: Hadamard rotation, int8, one scale a row | 0.00060 | 0.00062 |
| The same, minus the mean key | 0.00050 | |
| The same, with channel scales balanced between queries and keys | 0.00040 | |
| Values | 0.00003 | |
| Probabilities at 8 bits | 0.00005 | |
| Probabilities at 7 bits | 0.00016 | 0.00016 |
| 7 bits, with the denominator summed from the rounded codes | 0.00059 | |

The probability rows round p times the value's scale, against the maximum of a block of 64 keys.

- **7 bits were chosen.** A code in [0, 127] is valid as a signed or an unsigned byte, so Arm's
  `sdot` and AVX2's `vpmaddubsw` take it without an offset and without saturation.
- **The value scale goes into the exponent.** The product then needs no scale per key. An attention
  sink has a small value, so it no longer pushes the other codes of its block to zero.
- **The denominator uses the unrounded probabilities.** The guess was that numerator and denominator
  should share their rounding errors. That was 3.7 times worse.
- The mean key and the channel scales need statistics of the data and gained 0.0002 at most on this
  model, so the kernel has neither. The engine subtracts a fixed offset for models with a key bias.

## Skipping negligible blocks

A query skips the exponentials and the value product of a block if no row in it can reach a given
share of its denominator so far. The rule reads only that query's state, so tiling cannot change it.
The selected queries of a batch are compacted, so the saving needs no agreement between neighbours.

The engine against fp32 `transformers`, at every eighth of 12,000 positions of two contracts, before
[channel scales](channel-scales.md):

| Share | Blocks kept | Mean KL | Mean KL in the last quarter |
|---|---|---|---|
| 2^-30 | 99.6% | 0.0048, 0.0054 | 0.0055, 0.0052 |
| 2^-12 | 44% | 0.0053, 0.0059 | 0.0065, 0.0059 |
| **2^-11** | 36% | 0.0055, 0.0061 | 0.0068, 0.0063 |
| 2^-10 | 28% | 0.0058, 0.0067 | 0.0069, 0.0076 |
| 2^-9 | 21% | 0.0083, 0.0077 | 0.0121, 0.0095 |

2^-11 leaves room for longer prompts, in which more blocks are dropped. On random operands,
attention ran at 53% of the int8 peak with flat logits and at 71% with peaked ones, in the same
minute.

## Speed

Variants were built as shared libraries and run in turn in one process, a few milliseconds each,
between runs of the peak loop. Separate processes could not resolve 10% on this host: its peak moved
between 0.6 and 0.9 TOP/s a thread within seconds. Figures are shares of the peak, for AVX-512, head
size 64 and peaked logits.

| Change | Before | After |
|---|---|---|
| Compact the selected queries by table lookup; keep key scales in registers | 68.9% | 71.1% |
| Tiles of 4 rows, with batches of 32 or 64 queries, in place of 6 and 48 | 71.1% | 71.5%, 71.8% |
| Batches of 16 queries | 86% | 78% |
| Unroll the product loops fully | 84.1% | 83.7% |
| Unroll them by 2 or 4 | 84.1% | 66%, 76% |
| `-fschedule-insns -fsched-pressure` | 86% | 76% |
| Epilogue ordered by operation, not by row | 86% | 83% |

Only the first was kept. On the sample contract the kernel's time divides into the key product (42%),
its conversion to logits (14%), exponentials (12%), the value product and its accumulation (18%), and
reductions and selection (7%). The key product is never skipped, so it bounds any further gain.

Converting the previous tile's sums inside the next tile's product loop, so that the two overlap,
gave 85.4% against 85.8%. The conversion is limited by throughput, not by its dependency chain.
