# Scoring digests

## Problem

Selection is the default, and a step is used only where its measured score reaches the floor of 0.95. [Digests](digests.md) had no score, and the 36 requests that
they were developed on could not give one. Passages had none for long documents, or for a request with two conditions.

All requests, facts and grades below are model-written and model-labelled. The answers are the real Granite 3.3 8B's, greedy, on 10 to 12 cores.

## Method

The [evaluation set](../tools/evaluation/README.md) has 120 requests about 20 whole documents of 7,300 to 23,800 tokens, on which no ranking or probe was fitted. Six follow-ups were added later,
because only nine had got a digest and a score needs ten. Ten facts that their own request matched were removed before any answer was read.

`generate_answers` routes each request with the real probe. It prefills a document once for all its requests, and decodes up to 36 answers in one batch. A whole 12,000-token contract takes 41 s, and a
digest 8 s, which no other request can share. So the digests, not the references, used most of the time, and only one size could be scored.
References have exact attention. Digests have 3,000 tokens, `retrieval-70-7bit` and six slices. Answers end at 400 tokens, and most reach that limit.

These rules were fixed before the first held-out result:

- Only held-out requests count.
- The step's score is the ratio of all answers together. The mean of capped ratios, as for passages, has a downward bias of several points with 20 answers a kind, and one bad kind would turn off the others.
- Each kind needs its own ratio, and a response states the lowest ratio that applied.

## Facts

Of the 120 requests, 2 were routed to passages, 4 to every word, and one in French was read whole. One of 20 lookups with a greeting got a digest, and counts as an exhaustive question. The intervals are from a bootstrap over requests.

| Requests | Count | Whole | First version | Ratio | Shipped version | Ratio |
|---|---|---|---|---|---|---|
| **Contracts** | 95 | 47.7% | 57.1% | 1.20 (1.11 to 1.30) | 55.6% | **1.17 (1.07 to 1.28)** |
| Leases | 18 | 52.5% | 52.7% | 1.00 | 52.7% | 1.00 (0.88 to 1.14) |
| Employment | 27 | 46.9% | 62.1% | 1.32 | 63.2% | 1.35 (1.18 to 1.55) |
| Commercial | 50 | 46.4% | 56.1% | 1.21 | 52.6% | 1.13 (0.98 to 1.32) |
| Of those, follow-ups | 15 | 45.9% | 50.4% | 1.10 | 53.0% | 1.15 (0.98 to 1.41) |
| Of those, over 16,000 tokens | 15 | 48.1% | 52.9% | 1.10 | 52.9% | 1.10 (0.93 to 1.32) |
| Other documents | 25 | 52.7% | 52.9% | 1.00 (0.79 to 1.27) | | |
| The development requests that get a digest, with 600 tokens | 31 | 37.7% | 43.3% | 1.15 | 42.1% | 1.12 |

[Accuracy](../docs/accuracy.md#requests-about-a-whole-contract) has each kind. With the other documents included, the first version's exhaustive questions had 0.98, and every other kind at least 1.08.

- **The target of 48% on the development requests was missed.** The difference of 4.5 points has an interval of -7.7 to 16.7 over their six contracts. From the whole contract, all 36 have 35.3%.
- A harmless change, "Thank you." after the request, moves the whole document's own result by -0.5 points (-12.5 to 10.9) on 24 development requests, and to a ratio of 0.93 (0.83 to 1.02) on 12 held-out ones.
  So with 12 to 20 answers, a kind's gate detects only a large loss, and can also reject a harmless step.
- The digest's note says that exact figures and periods matter, and the references have no note. Part of the gain, above all for chronologies, can be the note's. That was not separated.
- An earlier digest of 2,040 tokens had a ratio of 0.92 on 21 development requests, and was not shipped. No size between that and 3,000 tokens was scored.
- The 8B sometimes answers only "-1": twice in 113 whole prompts, and four times from digests. Such an answer scores 0. The cause was not investigated.

## Errors

A model read 113 pairs of answers against their documents, in random order and with the word "excerpts" masked. The style of an answer can still reveal its condition.

| 88 pairs about contracts | Whole | First version | Shipped version | Shipped minus whole, 95% interval |
|---|---|---|---|---|
| False statements | 52 | 67 | 65 | -8 to 34 |
| Of those, that a present clause is absent | 7 | 6 | 8 | |
| Of those, in 14 checklist reviews | 23 | 29 | 29 | -8 to 22 |
| Wrong section numbers | 8 | 12 | 9 | -8 to 10 |
| Citations | 101 | 186 | 164 | |

**The target of no more false statements was missed**, though the difference is within the noise. Both readings give wrong verdicts on figures that they quote correctly.
A digest adds errors where it lacks a clause: one said that sellers are only severally liable, and another that an agreement has no non-compete.

The shipped version drops page numbers and finds more headings. It was written from the errors of 20 of these requests, so they are no longer held out. Their wrong numbers fell from 12 to 8, and those of the other 68 rose from 0 to 1.
Of 126 digests, 63 changed and were answered again. Their grader knew the condition.

In the five other documents, wrong section numbers rose from 10 to 20. Fifteen were in one constitution, whose nested lists of plain numbers differ only in indentation.
The ranking had also been fitted only to contracts. So such documents need a `non-contract` score, which the table omits although their facts pass. That decision followed the result.

The test counts phrases such as "this Agreement", "the Lease" and "either party". In 10,000 bytes, the five documents have at most 0.24, and 74 contracts at least 4.7. The threshold is 1.
It was chosen on these same documents. A contract in the form of a letter can fall below it, and is then read whole.

## The default

The facts gave the step a score of 1, and for a time it was on by default. The condition for that was no more false statements than from the whole contract, and it had 65 against 52.

| Option | Result |
|---|---|
| Keep it on, because the difference is within the noise and equal for each stated fact (0.19 against 0.18) | The estimate is the same quarter that ruled out the prototype, and floors are compared with estimates everywhere else |
| Omit checklist reviews, which have the most errors | The other kinds still have 36 against 29 |
| Keep only the kinds whose counts happen to be lower | With about 15 answers a kind, that fits the noise |
| **Cap the score at 52 / 65 = 0.8** | The default floor excludes it, and an office can choose it. It costs the default a third of the mix |

To raise the score, remove the errors that come from omitted clauses, and grade new contracts blind. Neither evaluation set is untouched any more.

## Passages

At the floor of 0.95, the 8B's `passages-8` (0.952), `passages-9` (0.982) and `passages-12` (0.980) pass. Follow-ups pass only with the first two, and letters only with the last.
The best steps of the 2B (0.941), the 1B (0.939) and the 350M (0.852) do not, so those models read everything by default.

| Further condition | Result | In the table |
|---|---|---|
| Questions on three contracts of 18,600 to 23,800 tokens, from `passages-12` | 87.5% against 85.0% on 20: 1.03 (0.79 to 1.36) | Yes |
| Scenarios on those | 0.85 (0.54 to 1.00) on 7 | No |
| Questions on a contract of 83,000 tokens | Of 9, five were answered correctly, and four got no passages, for a reason that was not investigated. The other 19 such requests were not run | No |
| A lookup with a greeting and a signature | 19 of 20 got passages, and one a digest | It needs no score |
| A scenario as a follow-up, a translated letter, two drafts | The requests are written, and were not run | No |

## The office mix

With a digest score of 1 and otherwise default settings, 56 of every second request of the mix, or 93%, were [on time](../docs/performance.md#passages-and-digests). With the capped score, the default gave 32 of 60, and a floor of 0.8 again 56. **The target of 96% was missed.** `seqsplit verify` confirmed the four tokens of each of eight records, of which four had a digest.

Of all 120 requests, the probe gives 66 passages and 45 a digest. Seven need every word, which bounds the share at 94%. A translated letter and a drafting request on a long document have no score.
