# Compressing summaries

## Problem

The starting plan (39 of 112 heads at 5 bits, segments of 16, prefix and halo of 256 at 8 bits) sends
10.2 MB for a 2,000-token slice. The goal was 5.7 MB, a tenth of fp16, without more attention work.

The method is that of [head-ranking.md](head-ranking.md). Sizes here are estimates, up to 2% above
those of `seqsplit plans`. Standard errors of the changes are 0.0002 to 0.0007.

## Each idea alone

| Change to the starting plan | MB | Same tokens | KL | Change |
|---|---|---|---|---|
| None | 10.19 | 95.56% | 0.0210 | |
| Every head at 7 bits | 27.92 | 97.82% | 0.0042 | -0.0168 |
| Retrieval rows at 8 bits | 13.54 | 95.66% | 0.0198 | -0.0013 |
| Retrieval rows at 4 bits | 8.95 | 95.15% | 0.0250 | +0.0039 |
| Keys at 5 bits, values at 3 | 8.95 | 95.25% | 0.0236 | +0.0025 |
| Bits by head, 4 on average | 8.95 | 95.38% | 0.0225 | +0.0015 |
| Bits by head, 3.3 on average | 8.10 | 95.16% | 0.0264 | +0.0053 |
| Segments of 64 | 8.76 | 95.38% | 0.0226 | +0.0016 |
| Segments of 8 | 12.08 | 95.75% | 0.0200 | -0.0011 |
| Prefix and halo at 4 bits | 9.54 | 95.51% | 0.0219 | +0.0008 |
| Prefix and halo at 3 bits | 9.36 | 95.38% | 0.0223 | +0.0013 |
| Prefix of 64 | 9.55 | 95.43% | 0.0222 | +0.0012 |
| Prefix of 512 | 11.03 | 95.51% | 0.0207 | -0.0004 |
| Halo of 64 | 9.55 | 94.94% | 0.0263 | +0.0052 |
| Halo of 512 | 11.03 | 95.91% | 0.0176 | -0.0035 |
| Logit of each mean +0.7 | 10.19 | 95.36% | 0.0231 | +0.0021 |
| Logit of each mean +1.5 | 10.19 | 94.75% | 0.0299 | +0.0088 |
| Logit of each mean -1 | 10.19 | 95.28% | 0.0218 | +0.0007 |

A block of a summary head has four rows to spend. Other ways to choose them, at the same size:

| Rows of a block | KL | Change |
|---|---|---|
| Two means, and the two keys farthest from them | 0.0191 | -0.0020 |
| One mean, and the three farthest keys | 0.0191 | -0.0019 |
| The same, by key distance times value distance | 0.0185 | -0.0026 |
| Four k-means clusters of the keys | 0.0186 | -0.0024 |
| Eight clusters (12.08 MB) | 0.0164 | -0.0047 |

The quantiser, at 3.3 bits on average (8.10 MB):

| Variant | KL |
|---|---|
| Least-squares scale | 0.0255 |
| Keys one bit more, values one less | 0.0249 |
| Unbiased scale for keys | 0.0236 |
| Unbiased scale for keys and values | 0.0236 |

## What it showed

- Even 7 bits in every head loses 2.2 points. A perturbation changes int8 roundings downstream, so
  the ceiling is 97.8%, and a floor of 95% leaves less room than it seems to.
- Local errors span three orders of magnitude, so one bit count is wasteful. Many heads at 2 or 3
  bits beat few at 5: at 6.2 MB, 32, 39 and 48 heads gave a KL of 0.0347, 0.0250 and 0.0193. Heads cost
  attention time, though, and bits do not.
- The halo matters and the prefix hardly does. I expected the opposite, from the anchor blocks of
  published work; the first 64 tokens are enough.
- Raising the logit of means, to correct the attention mass that they understate, made things worse.
  A likely cause is that the missing mass belongs to a few rows whose values the mean does not carry.
  One constant for all heads was tried, not one for each.
- The least-squares scale minimises squared error by shrinking each row, by about 12% at 2 bits. That
  lowers exactly the largest logits. The unbiased scale has more squared error and 7% less KL, for free.

## Decision

Bits by head, the unbiased scale, segments of 64, a prefix of 64, and windows at 3 or 4 bits.

| Heads | Mean bits | Prefix, halo, their bits | MB | Same tokens | KL |
|---|---|---|---|---|---|
| 32 | 4.0 | 64, 256, 3 | 5.47 | 94.76% | 0.0310 |
| 36 | 3.7 | 64, 256, 3 | 5.65 | 94.70% | 0.0293 |
| 36 | 3.7 | 64, 512, 3 | 6.00 | 95.16% | 0.0247 |
| 40 | 3.5 | 64, 256, 3 | 5.88 | 95.34% | 0.0229 |
| 40 | 3.5 | 64, 256, 4 | 5.98 | 95.33% | 0.0224 |
| 40 | 3.5 | 128, 256, 3 | 5.96 | 95.37% | 0.0222 |
| 40 | 3.3 | 64, 512, 3 | 5.96 | 95.52% | 0.0210 |
| 45 | 3.0 | 64, 256, 3 | 5.74 | 95.42% | 0.0216 |
| 40 | 4.2 | 64, 512, 4 | 7.30 | 96.11% | 0.0156 |
| 50 | 3.6 | 64, 512, 4 | 7.63 | 96.59% | 0.0113 |

The ladder's steps come from these. It reaches the starting plan's KL with 56% of its bytes, or half
its KL with 75%. [accuracy-floor.md](accuracy-floor.md) explains why the default is the latter.

Outlier rows and clusters were prototyped and not kept. They need four rows a block where one mean
now does, 1.4 MB for about 0.004 of KL. Ten more retrieval heads and a longer halo gave 0.011 for 1.7
MB. They would be the next thing to try if attention time, not bytes, were the limit. Separate key
and value bits gain 0.0006 once bits vary by head, which did not justify a new plan field.

Not measured: sparse attention inside retrieval heads with the means as an index, fewer exact rows
for early slices, and a learned transform of keys and values before quantisation.
