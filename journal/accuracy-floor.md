# The default accuracy floor

## Problem

The floor was to be 95% same tokens, or higher if plans at that floor lose more than 3 points of
correct answers. A second goal was a slice of at most 5.7 MB. The split of the 55 contracts, the
tasks and the ladder were fixed before any answer was scored.

## Measurements

Six slices; differences from exact attention in points, with half the 95% interval over contracts.

| Settings | MB | Same tokens | 33 held-out contracts, 1,174 answers | Their 167 follow-ups | All 55 contracts, 1,819 answers |
|---|---|---|---|---|---|
| `retrieval-27` | 4.9 | 93.9% | -1.3 ± 2.8 | -4.2 ± 5.5 | -0.9 ± 2.0 |
| `retrieval-36` | 6.0 | 95.2% | -3.3 ± 2.5 | -5.4 ± 5.6 | -2.5 ± 1.9 |
| `retrieval-41` | 5.6 | 95.5% | -3.3 ± 2.7 | -10.8 ± 5.6 | -2.9 ± 2.0 |
| `uniform-35` | 10.1 | 95.4% | -0.7 ± 2.2 | -1.8 ± 4.5 | -0.5 ± 1.8 |
| `retrieval-45` | 7.6 | 96.6% | -1.2 ± 2.5 | -0.6 ± 4.5 | -1.0 ± 1.7 |
| `retrieval-60` | 9.7 | 97.0% | -0.4 ± 1.9 | 0.0 ± 3.5 | +0.1 ± 1.4 |

On the 45 contracts of standard length, some of which took part in calibration, the starting plan
(`uniform-35`) answers 124 of 194 lookups and exact attention 125. Over all tasks it is -0.2 ± 2.1.

## What I got wrong

I optimised KL and same tokens, and assumed that plans equal in those would answer equally well. The
two small plans at 95% lose 3.3 points where the starting plan, with the same KL, loses 0.7. The
smallest plan has twice their KL and loses only 1.3. The intervals overlap, so part of this is
noise. But the two losers have the fewest bits (2.9 and 3.3 on average, against 3.6 or more), which
suggests that coarse rows in retrieval heads hurt the few tokens that carry a fact, while the token
count is dominated by phrasing. That was not tested.

## Decision

The rule applies: the default floor is 96%, and six slices use `retrieval-45`. Its slice is 13.3% of
fp16, so the goal of a tenth is met only at a floor of 95%, and not together with the 3 points.
`seqsplit capacity --peak-tops 5.8 --memory-gb-per-second 50` predicts an idle first token after 0.80
s instead of 0.75 s.

Dropping the two losing steps, or picking `retrieval-27` for its good score, would have been selection
on the held-out set. `retrieval-45` was picked by the floor alone, but the floor was chosen after
seeing these results, and its interval reaches -3.7 points. At two to four slices the smaller plans
pass 96% and are used; their correct answers were not evaluated there.

A better measure would weight the tokens that carry facts. With it, a plan of about 40 heads at 3.7
bits might meet both goals.
