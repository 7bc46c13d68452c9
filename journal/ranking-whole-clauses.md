# Ranking whole clauses

## Problem

The [sentence ranker](passage-ranking.md) was fitted to questions that one sentence answers. Staff also ask for letters, redrafts and consequences,
which need a whole clause, often a numbered one. Of 51 model-labelled office requests, release 0.2.4 kept all decisive sentences for 23 at 12% of the
prompt and 34 at 25%. A sentence from the middle of a section also lost its number, so the model could not cite it.

## Method

The tuning set has 1,628 requests on 47 CUAD contracts, with their annotators' evidence: CUAD's clause questions, lookups, model-labelled hard questions, and
for 16 kinds of clause a model-written terse request, scenario, letter and non-English request. It has only 164 distinct wordings, so one point is noise.
A NumPy copy of the greedy choice ran on the product's relevances. The figures are the English requests whose evidence is all kept.

## Options

| Change | 8% | 12% | 25% |
|---|---|---|---|
| Release 0.2.4 | 46.5 | 55.7 | 71.7 |
| Only pooling over the full sentence, the section and the neighbours | 50.3 | 58.9 | 74.8 |
| Only [expansion](request-expansion.md) | 51.6 | 60.3 | 75.9 |
| Both | 56.8 | 66.2 | 78.6 |
| Both, less 8 tokens for each section number | 55.6 | 65.5 | 78.0 |
| **And less 30 for the [note](telling-the-model-of-excerpts.md)** | 54.9 | 65.2 | 77.9 |

Pooling over the full sentence alone lost 3 points at 8%. These moved about one point or less, and were dropped: other pooling weights, pooling over the whole
article, flattening the relevances, a weaker penalty on length, and a lower bound of a sentence's own relevance.
The price is paid by two-hop questions at 8%, where a clause's other sentences displace the second hop: 12 of 16 became 8. At 12% they stay at 13.

## The office requests

| Ranking | 8% | 12% | 25% |
|---|---|---|---|
| Pooling and named sections | 28 | 36 | 41 |
| **With expansion** | 36 | 39 | 44 |
| The same, with no larger share for the 10 scenarios | 32 | 35 | 42 |

These use the steps' budgets, which are shares of 12,000 tokens, so they are slightly easier than the first figures above. No weight was fitted to the 51, but the benchmark ran on them
eight times, and I read the six that got no passages at some step. Two of those showed that the draft model answered imperatives in their own language. The first expansion prompt and
the kinds of change came from a prototype that was also measured on them.

## Decisions

- **A named section is required.** If it does not fit, the step is not offered, since half of "section 8" is a wrong basis for its summary. A named exhibit is only preferred, because
  an exhibit can be longer than any step.
- **A section's number is a kept range** of the prompt, not inserted text. The plan's format, `verify` and the sources need nothing new for it.
- **A scenario gets twice the tokens.** Tuning scenarios keep 43% at 8%, 58% at 12% and 73% at 25%; the office's go from 3 to 7 of 10 at both small steps.
- **Sources use the unpooled relevances**, since they should show the best sentence and not its neighbours.
- **Terse English** was rejected if it had no function word and few words of the document. A word now also counts as English if the encoder's vocabulary has it as one token.
  Against a short lease, that accepts 505 of 512 English requests and 1 of 38 others. A rejected one is searched by its expansion or its named section.
