# Table points passed at their second test

**Found by** a review of [short-prompt-compression.md](../short-prompt-compression.md) and the table's history. The 8B point at 32,256 tokens missed the floor with
three texts and passed with a fourth. Two points at 3,328 tokens also grew from three texts to six after a first result.

**Cause.** A point that may pass at either of two tests has up to twice the stated error rate.

**Fix.** Each test gets half of that rate (Bonferroni). The stored margins were multiplied by the ratio of the quantiles; nothing was measured again.

| Point | Lower bound of agreement | Upper bound of lookups lost |
|---|---|---|
| `retrieval-70`, 32,256 | 96.5% to 96.2% | 2.3 to 2.5 |
| `retrieval-70`, 3,328 | 97.7% to 97.5% | 1.2 to 1.6 |
| `rows-3`, 3,328 | 97.7% to 97.6% | 2.4 to 2.7 |

All still meet the default floor of 96% and the limit of 3 points. `PointThatWasTestedTwiceHasTheWiderInterval` checks the first.

## Partial blocks

The tables were measured with whole blocks. `CalibrationSample::ComparePlan` ran granite-4.0-350m with `rows-4` on 12 texts of 1,440 tokens from the three
sample contracts, each with both sets of boundaries:

| Slice ends | Agreement on 4,893 tokens | KL | Lookups lost and gained, of 576 |
|---|---|---|---|
| 256, 512, 768, 1,024, 1,216 | 98.73% | 0.00333 | 6, 3 |
| 264, 544, 760, 992, 1,208 | 98.57% | 0.00335 | 9, 3 |

The paired difference is -0.15 ± 0.23 points, so none is shown. The 8B model was not measured.
