# The conditions of a selection score

## Problem

A step had one score, and every selected answer stated it. [That was often unmeasured](bugs/selection-score-was-not-measured.md).

## Options

| Option | Result |
|---|---|
| Select, and omit `selection_score` | Honest, but then nothing meets the floor. Rejected, also beyond the context limit, where the manual promises passages or a refusal, and a review by sections |
| Give a long document its full share again | It keeps more evidence (67 against 51 of 76 questions), but the score is still unmeasured |
| Score every missing case | One whole contract of 30,000 tokens takes the 8B most of an hour on one core. There was time for one case |
| **A step stores its conditions, and one function compares them with the request's** | A missing case is not selected, and a later measurement is only a new step |

`PromptAnalysis::CheckStepScore` compares the documents' length, the ranking's version, the encoder's and the draft model's hash, and the request's kind.
The ranking is that of the request itself, so an expansion that failed counts as none. The new fields are optional in table format 4, which release 0.3.0 still opens.

Earlier tables have only the mean length. The limit is a third more, which is where a step's token count stops being constant. That is a judgement:
the four contracts of the shipped steps have mean prompts of 11,000 to 12,700 tokens of the 8B, so its limit of 16,000 is above the longest of them.

## The 8B model without its draft model

A node unloads the draft model under memory pressure, so without a step for that case a busy office would read everything whole. `passages-9` has a share of its own, because release 0.3.0
rejects two steps of one share. It was scored with real weights on the four contracts of the other steps, by `QuestionScorer` and `BuildSelectionMethod`.
The whole-document scores were taken from the table and not computed again; each task has the same number of questions as there. The 36 requests for drafting, letters and scenarios were not at hand.

| Task | Questions | Whole | 8 bits | 7 bits |
|---|---|---|---|---|
| Amendment | 4 | 0 | 1 | 0.75 |
| Clause absent; present | 8; 8 | 0.75; 0.5 | 0.75; 0.625 | 0.75; 0.625 |
| List | 4 | 0.613 | 0.525 | 0.463 |
| Lookup | 15 | 1 | 1 | 1 |
| Paraphrase | 12 | 0.75 | 0.833 | 0.833 |
| Reference chain | 8 | 0.625 | 1 | 1 |
| Summary | 4 | 0.721 | 0.838 | 0.754 |
| Score | | | 0.982 | 0.969 |

That is above `passages-8` with the draft model, mostly by the summaries. With four of them, it does not show that the draft model is useless.

## A stricter threshold

These are the 8B probe's logits. 1,026 of the 1,031 routing requests are among its training examples, so they show a cost but no error rate.
The last column joins each of the other 299 whole-document requests with a random request about passages, in alternating order. All are model-labelled.

| Added to the threshold of 1.95 | Routing requests, of 550 about passages; of 481 whole | Office mix, of 81 | Held back, of 60 | Wrongly, of 299 single | Wrongly, of 299 joined |
|---|---|---|---|---|---|
| 0 | 544; 0 | 74 | 54 | 1 | 40 |
| 0.5 | 540; 0 | 71 | 52 | 0 | 33 |
| 1 | 528; 0 | 70 | 49 | 0 | 26 |
| 2 | 481; 0 | 66 | 42 | 0 | 9 |
| 4 | 377; 0 | 42 | 32 | 0 | 2 |
| **0, and each sentence is also classified alone** | Not run | 69 | 52 | 1 | 5 |

I expected about 4% of the joined requests to pass, as in cross-validation. It was 13%: the training set joins only requests with words such as "contract" or "all".
No threshold removes those at a bearable cost. Classifying each sentence does, and takes a second pass of the probe for a request of several sentences. A sentence that continues
another, such as "Who carries that?", is exempt. Exempting scenarios too would regain 4 requests of the mix and let 7 more joined ones through. The rule was chosen on these same requests.

I first added 0.5 as well. The 350M's probe then read "Which state's law governs this contract?" whole, which failed tests of `test_routing.py`. It fell from 57 to 50 of the mix,
and its single errors only from 3 to 1. The threshold is unchanged, so a single request can still be selected wrongly.

## Cost

Requests of the office mix that the 8B can answer from passages, of 81. Each of the others waits for the whole contract, or is refused at a deadline of 4 s. None of its 39 whole-document requests is selected.

| Cluster | Selected | Method |
|---|---|---|
| Release 0.3.0 | 74 | [Earlier run](request-routing.md) |
| With the draft model | 66 | Two real nodes. 5 are lost to the sentences, and 3 to one contract of 16,076 tokens |
| With scores for translated requests | 65 | Those 66, less a French letter, which has two conditions. Not run |
| Without the draft model | 45 | Those 66, less the 21 whose logits say drafting, letter or scenario |

Of 55 CUAD contracts, 5 exceed the 8B's limit and 7 the 350M's. The share of requests on time under load was not measured.
The 8B has lost `passages-25`, so an idle cluster that cannot read everything reads at most 12%.

## Follow-ups, translations and schemas

These [stated the score of first questions](bugs/follow-ups-stated-another-score.md) at first. `calibrate` now derives them from the labelled questions, so an office's own table gets them too.

| Option | Result |
|---|---|
| Select none of them | Every follow-up would wait for the whole contract |
| A task for each, as for letters | A gain on amendments would hide a loss on lookups, and the step's own mean would change |
| **A score for each, by the step's measure** | It costs about as much again as the step's own score |
| Also score their combinations | Four more runs for each step, and nine with the three kinds. Such requests are read whole instead |

The 8B model's `passages-8`, as correct answers from the whole contract and from passages:

| Task | Follow-up | Schema | Translated |
|---|---|---|---|
| Amendment | 0 and 4, of 4 | 0 and 4, of 4 | 0 and 1, of 1 |
| Lookup | 15 and 15, of 15 | 15 and 15, of 15 | 13 and 14, of 14 |
| Paraphrase | 12 and 10, of 12 | 9 and 9, of 12 | 5 and 5, of 6 |
| Reference chain | 3 and 5, of 8 | 4 and 7, of 8 | 2 and 2, of 2 |

A schema's answer is forced to start with `{"answer": "`, and is not decoded under the grammar. No follow-up depends on the question before it, and none asks whether a clause is present.
The 350M's follow-up score was 1 on another four contracts and is 0.875 on these, by one answer.

## The scored contracts

No file named them. Of the 16 contracts with hard questions, one set of four reproduces all eight whole-document scores of the 350M's table: those of Beyond.com, China Real Estate, Dynamex and Legacy Education.
My first guess from the number of lookups had two others, and cost six minutes of the 8B.

The sentence splitter has changed since release 0.3.0. Its 907 sentences of these contracts have the same text, boundaries, headings and cited sections as then, so the steps' scores stand.

## Not done

A step of release 0.3.0 names no encoder or draft model by hash, so it matches any.
