# Ranking heads

## Problem

Which heads send their rows decides both the bytes and the attention time. The engine has no backward
pass, so the ranking must come from forward passes.

All figures: granite-4.0-350m, 42 texts of 12,000 tokens from 14 contracts, six uneven slices, 16,175
answer tokens. Heads were ranked on 8 other contracts. Differences are paired by text, with their
standard error. Each plan has 39 retrieval heads at 5 bits, segments of 16, prefix and halo of 256.

## Local errors

The local error of a head is |W_o (exact - means)|² / |hidden|² when it alone uses means. One exact
pass gives it for every head, by repeating each layer's attention with the engine's own codec. On
answer tokens, its top 39 heads share 37 with an independent PyTorch ranking, and two halves of the
texts share 38.

| Ranked by the local error of | Same tokens | KL | Change |
|---|---|---|---|
| Answer tokens | 95.56% | 0.0210 | |
| Answer and question tokens | 95.18% | 0.0230 | +0.0019 ± 0.0006 |
| Answer and document tokens | 95.79% | 0.0187 | -0.0023 ± 0.0007 |
| Answer and 4 times document tokens | 95.60% | 0.0204 | -0.0006 ± 0.0008 |

I expected question tokens to help, since they must find the clause. They did not. That such small
changes of weight move the KL by 10% either way showed that the local error is a loose proxy: it
ignores how far an error travels.

## Measured effects

Switching one head at a time cannot resolve it. A marginal head is worth about 0.001 of KL, and any
change to a plan redraws the int8 rounding, which is worth 0.004. Instead, each of 1,848 runs drew its
own random set of retrieval heads (44 runs on each of 42 texts, 51 heads on average), so that every
run informs every head. The top 18% were always included, to stay near useful plans. A regression of
the relative KL on the first 1,737 sets explained 70% of its variance, with a standard error of 0.008
a head.

| Layer, head | Rank by local error | Effect, as a share of the mean KL | On two halves of the contracts |
|---|---|---|---|
| 5, 0 | 22 | 0.305 | 0.286, 0.325 |
| 7, 0 | 23 | 0.043 | 0.035, 0.042 |
| 2, 1 | 36 | 0.140 | 0.143, 0.137 |
| 27, 3 | 44 | 0.001 | -0.004, 0.010 |
| 0, 2 | 48 | 0.102 | 0.099, 0.108 |
| 1, 1 | 50 | 0.069 | 0.079, 0.060 |

Neighbours in the local ranking differ sevenfold, and the first layers are underrated. Head (27, 3)
ranks by its error on document tokens, which the last layer never computes.

With these effects, the KL fell from 0.0212 to 0.0173 (-0.0039 ± 0.0009) and same tokens rose from
95.47% to 95.94%. Most of that the answer-and-document ranking already had (0.0187): the trials add
about 7%, for 20 core-hours.

## Decision

The local error of answer and document tokens is the prior, and `--trials` refines it. Trials are off
by default because of their cost; the shipped table used them. Its trials ran at 6 bits with the
least-squares scale, before the change in [summary-compression.md](summary-compression.md).
