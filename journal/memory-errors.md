# Detecting flipped bits

## Problem

One bit was flipped in one node's cached weights, with a matching file checksum. 11 of 18 answers then failed
`verify`, all with status 200. Office machines have no ECC memory, and an 8B model keeps 8.6 GB in it for weeks.
A check had to come before delivery, and cost at most 3% of the first-token time.

## Options

Variants of the kernels were shared libraries in one process, run in turn on the linear layers of one
granite-3.3-8b layer (4 Zen 5 threads, AVX-512, a busy host). Figures are the medians of the paired time ratios
against no check, in two series for one row and four for 192 or 256 rows. The noise is about 1%.

| Option | One row | 192 to 256 rows | Finds the flip before delivery | Misses |
|---|---|---|---|---|
| Checksum of the product (Huang and Abraham): an extra row of ones, whose sums must equal the stored column sums. Only the extra row was timed | +0.7%, +0.8% | -0.6% to +0.8% | Yes | Scales, norms, embeddings, and the values of skipped blocks |
| Scrubbing: read all weights again before each result leaves | +93%, +102% | +3.6% to +13% | Yes | Nothing |
| Scrubbing in the background, at 3% of the time (calculated) | 3% | 3% | No: a pass takes as long as 33 tokens | |
| Recomputing a sample on another node, at 3% of the work (calculated) | 3% | 3% | No: 97% of tokens are unchecked, and a sampled row needs its whole context and a pass over the weights | |
| **Sum of the stored words, after each use** | -1.3%, 0% | -0.8% to +0.6% | Yes | Errors of the processor |

The first plan was the product checksum, since the column sums were already stored as offset corrections. It
costs the same as the word sum, but covers only what is an integer operand. A flipped exponent in a scale is the
most harmful flip, and it needs a second mechanism, as do norms, embeddings and chunks. One word sum covers all
of them. A row of ones would not find a processor's error in the other rows either.

A first version summed each chunk in a loop of its own. That cost 2% of a prefill and 3% to 6% of a decode
step, because no prefetch was issued meanwhile. The last, partial tile of rows has free registers, and now adds
the weights that it loads anyway. AVX2, 4-bit weights and attention keep the separate loop. In the attention of a
decode step it first cost 15%; with a portion of the next block prefetched before it, 0% at head size 128 and 4%
to 8% at 64. Those figures include the bound of [bounded-block-skipping.md](bounded-block-skipping.md).

## Details that mattered

- **After use, not before.** A flip between a check and the use would otherwise pass.
- **A checksum is never recomputed from memory that has been at rest.** Each row of a KV block has its own
  word, computed from the row that is being written, so appending a row cannot hide an earlier flip, and
  threads write rows independently. That adds 1.4% to a block at head size 128, and 2.7% at 64.
- The transport hashed a chunk when it sent it, so it vouched for a chunk that had changed in the cache. The
  hash is now taken on arrival, and the engine's own checksum runs from the producer to the consumer.
- The checksums are written during conversion and are part of the cached bytes, so the planted bit now fails at
  loading without any peer.

## Digests across nodes

Wrong weights with right checksums need a second opinion. A majority of nodes fails in two cases: two nodes have
none, and nodes on one host can share one bad file. So conversions in a running process count before cached
copies, and in a tie both sides convert again. The price is that one machine which converts wrongly makes all the
others convert once; after that they outnumber it.
