# When a measurement counts

## Problem

`calibrate` on one text declared that two plans reach the floor, because the floor applied to the
mean. And [accuracy-floor.md](accuracy-floor.md) suspected that token agreement, which mostly counts
phrasing, hides a loss of the few tokens that carry a fact.

## The interval

The floor now applies to the lower end of the 95% interval over documents, and a point needs texts
from three documents. Student's t alone was not enough: three texts gave 98.0, 98.1 and 98.1% (2B,
`rows-4`, 32,256 tokens), for a margin under 0.2 points, although 3,018 independent tokens would give
0.5. The margin is now the larger of the two.

On the 350M model, 14 documents had left `retrieval-45` at 96.6% with a lower end of exactly 96.0 for
12,000 tokens in six slices. With 47 it is 96.9% (96.7 to 97.1), so the main job keeps its plan. Four
other points have a mean of at least 96.0% and a lower end below it, and no longer count.

The lookup used to take the lowest of four neighbouring points. It now ignores points with fewer
slices, whose own wide interval could only veto a plan that a larger one already bounds. Agreement
falls with the slice count in every row of the 350M table.

## Generated lookups

| Option | Tokens a lookup | Why not, or why |
|---|---|---|
| Labelled questions, decoded | About 60, and decode steps | An office has no labels. On 167 lookups the interval was ±3.4 to ±5.7 points, too wide for a bound of 3 |
| Planted facts with a question each | About 40 | Changes the text, and an invented code stands out more than a contract's own numbers. Not built |
| Completing a quoted passage with its number or name, teacher-forced | About 12 | Chosen: 48 fit in one answer that shares the text's prefill |

350M model, 12,000 tokens, six slices; 4,512 generated lookups, and 1,174 decoded answers:

| Settings | Token agreement | Generated lookups lost (upper bound) | Decoded answers lost |
|---|---|---|---|
| `means-only` | 76.0% | 25.4 (26.7) | 21.0 ± 3.7 |
| `retrieval-41` | 95.7% | 0.1 (0.6) | 3.6 ± 2.3 |
| `retrieval-45` | 96.9% | 0.2 (0.6) | 1.9 ± 1.6 |
| `retrieval-60` | 97.4% | 0.1 (0.5) | 1.1 ± 1.8 |

## What I got wrong

I expected the generated lookups to single out `retrieval-41`, whose coarse rows were suspected of
corrupting facts. They do not: once the passage is identified, it copies numbers and names as well as
exact attention. Its loss of answers must arise elsewhere, probably in finding the clause from a
question, and token agreement tracks that loss better than the lookups do. So the lookups bound the
loss of copied facts, not of answers, and both rules are needed. Lookups cued by a generated question
would be the next thing to try.

## Batching

A text's questions used to run one after another, each with its own decode steps and a copy of the
cached rows. `KvCache::ForkCache` shares the document's blocks, which are 1 GB for the 8B model at
12,000 tokens, and `PromptBatch` decodes all answers together: 96 passes over the weights for a text
instead of up to 528. A test compares its logits with separate runs bit for bit. The two were not
timed against each other.
