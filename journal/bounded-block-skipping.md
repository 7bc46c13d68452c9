# Bounding the total that a query skips

## Problem

A query skipped a block if no row of it reached 2^-11 of the denominator so far
([int8-attention.md](int8-attention.md)). That rule was tuned on granite-4.0-350m, by the final KL
divergence. It bounds each row and not their sum: once a query that attends evenly has folded a few
thousand rows, it skips everything else. Six layers of granite-3.3-8b attend like that.

## Method

A hook took each layer's queries, keys and values from a run on 11,968 tokens of one contract (eDiets).
For six positions of the last block and every query head, it stored each block's exact weight, its
weighted values and three bounds. Each rule was then replayed on those. "Lost" is the share of a query's
attention weight that is skipped. "Error" is the relative error of a layer's attention output.

A rule has a bound of the block's weight, a total budget as a share of the denominator so far, and the
share of the remaining budget that one block may use.

| Bound | Extra work for a query and block |
|---|---|
| Maximum: every row has the block's largest exponent | None |
| Group: every row has the largest exponent of its group of four | One vector of cheap exponentials and a reduction, about 8 AVX-512 instructions |
| Exact | Four vectors of exponentials and a reduction, about 23 |

| Rule | 350M: kept | Lost, mean and worst | Error, mean and worst layer | 8B: kept | Lost | Error |
|---|---|---|---|---|---|---|
| Each row under 2^-11 | 21% | 1.6%, 13% | 1.5%, 2.4% | 49% | 10%, 59% | 6.6%, 28% |
| Maximum, 1/4, 1/16 | 32% | 0.9%, 7.5% | 0.8%, 2.6% | 71% | 1.9%, 8.6% | 1.5%, 3.4% |
| Maximum, 1/16, 1/16 | 48% | 0.2%, 1.9% | 0.2%, 0.7% | 86% | 0.1%, 1.5% | 0.2%, 0.6% |
| Group, 1/8, all of it | 58% | 2.5%, 8.1% | 2.4%, 4.2% | 77% | 3.3%, 9.7% | 2.9%, 4.6% |
| Group, 1/8, 1/16 | 21% | 1.7%, 7.7% | 1.6%, 3.4% | 62% | 1.6%, 5.9% | 2.1%, 3.8% |
| **Group, 1/8, 1/32** | 23% | 1.2%, 6.7% | 1.1%, 2.2% | 66% | 0.9%, 4.6% | 1.4%, 2.9% |
| Group, 1/16, 1/16 | 29% | 0.9%, 4.0% | 0.9%, 1.8% | 72% | 0.6%, 3.0% | 1.0%, 1.9% |
| Exact, 1/32, 1/16 | 23% | 1.3%, 3.0% | 1.3%, 2.0% | 66% | 0.9%, 2.9% | 1.5%, 2.5% |

## Choice

- **The obvious rule, "skip while the total fits", is the worst.** It spends the budget on the first heavy
  blocks and must then fold even the lightest: 58% kept, with twice the error of a rule that keeps 23%.
- The exact weight gives a tighter promise, but almost the same error for the same blocks kept, at three
  times the extra work.
- The chosen rule lowers the 350M model's error and keeps two points more of its blocks. A query that attends
  evenly skips nothing before 16,384 tokens. The worst layer errs by less than the 3% that the kernel's
  tests allow for rounding.

With the same blocks kept, the bound and the block's checksum together slow prefill attention by 4% at head size
64 and by 1% at 128 (one AVX-512 thread, 256 queries, paired runs).
