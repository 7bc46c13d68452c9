# Speculation with a draft model

## Problem

After a first token in 2 s, a user waited about 14 s for the rest of an answer. A decode step of the 8B model waits for
8.4 GB of weights, so further rows are cheap, but [prompt lookup](prompt-lookup.md) fills them well only while the answer quotes.
It gives 1.5 tokens a step. The 1B model that [expands requests](request-expansion.md) was already in memory, and has the same vocabulary.

## Design

| Question | Option | Result |
|---|---|---|
| How lookup and the draft model combine | Whichever is more confident proposes | Loses lookup's free rows. Not built |
| | One tree (chosen) | Lookup gives each node one child. A draft pass computes every node with a probability of 0.2 or more, and replaces their children. So one pass checks a whole quotation |
| Where probabilities come from | A network of 24 hidden units and a table of n-grams, as in a prototype | Needs shipped data for each pair of models |
| | A logistic regression with nine weights (chosen) | It continues to learn in each response, which covers penalties, grammars and other models |
| When to stop drafting | Fixed thresholds | Right for one processor and one session |
| | When a further pass would lower the geometric mean of the sessions' rates (chosen) | It uses the measured costs of a verified row and of a draft pass, and each response's hit rate. A slow processor, many sessions and a disagreeing model need no rule of their own |
| How a tree keeps the bits | A tree mask in the attention kernel | A node's ancestors would be in other rows of the block than in sequential decoding. Not built |
| | Move the rows (chosen) | Each node folds its own block with its ancestors at their final rows. All nodes then fold the earlier blocks together. The other layers see consecutive rows with other RoPE positions |
| Beside a prefill | Draft on decode's few threads | Not built. The step falls back to lookup, and a running draft pass is abandoned |
| Memory | Count it in each session's admission | Would refuse sessions for an optional gain |
| | Optional memory of the node (chosen) | Contexts are released first, then the weights |

A stream whose heads are on another node proposes a chain, since a head server computes only consecutive positions.

## Each choice by itself (simulated)

The product's policy was run on seven answers of the 8B model, of 200 tokens each, to prompts of 1,450 to 1,850 tokens. Four are greedy and three have temperature 0.7.
The 1B model's logits are real, but those of the true path also stand in for other branches; on two answers that overstated the result by 2%.
In steps without proposals, a verified row costs 0.028, a draft pass of n rows 0.07 n^0.4, and reading a token 1/300. The initial weights were fitted on
the same answers. Speedups are over plain decoding, and include the reading.

| Variant | Speedup | Tokens a step |
|---|---|---|
| Lookup alone | 1.38 | 1.51 |
| Both, as a tree, reading the long context from token 14 on | 2.33 | 3.97 |
| The same from token 27 on (chosen) | 2.30 | 3.90 |
| The same from the first token on | 2.35 | 4.12 |
| Second row, as a chain | 2.22 | 3.56 |
| Second row, with at most 11 or 23 proposed tokens in place of 15 | 2.31, 2.33 | 3.86, 4.00 |
| Second row, without learning | 2.32 | 3.97 |
| Only the first 256 and last 128 tokens | 2.12 | 3.17 |
| Only the first 64 and last 256 tokens, with earlier weights | 1.94 | 2.84 |
| A row costs 0.015: lookup, both | 1.43, 2.52 | 1.53, 4.15 |
| A row costs 0.17: lookup, both | 1.15, 1.61 | 1.38, 3.13 |

Reading 1,600 tokens costs five steps, and an answer's length is not known in advance. So the draft model reads 384 tokens first, and the
rest once the answer has repaid that. No rule avoids a loss at every length; this one risks about one step.

| Answer tokens | 10 | 16 | 24 | 40 | 80 |
|---|---|---|---|---|---|
| Lookup alone | 1.15 | 1.28 | 1.38 | 1.47 | 1.49 |
| The long context at once | 0.79 | 1.02 | 1.37 | 1.77 | 2.23 |
| From token 14 on | 1.09 | 1.37 | 1.33 | 1.68 | 2.18 |
| From token 27 on (chosen) | 1.09 | 1.46 | 1.83 | 1.68 | 2.15 |

## Measured

### Against release 0.2.4

Release 0.2.4 (da87c7f) and 20e63a9d ran alternately, three times each, without a warm-up, on an otherwise idle 32-core AMD EPYC host with AVX2 only.
[numerics.md](../docs/internals/numerics.md#speculation) has the command. Each pair of runs has other contracts, so each answer was timed once in
each version, and a range mixes the text's effect with noise. Each cell gives 0.2.4 first.

| Request | Pair | Tokens | First token, s | Complete, s | Tokens/s | Ratio |
|---|---|---|---|---|---|---|
| Clause | 0 | 141 | 9.72, 10.30 | 19.82, 18.23 | 13.9, 17.6 | 1.27 |
| | 1 | 160 | 10.95, 11.69 | 24.56, 21.09 | 11.7, 16.9 | 1.45 |
| | 2 | 141 | 9.73, 9.69 | 22.31, 17.10 | 11.1, 18.9 | 1.70 |
| Summary | 0 | 160 | 10.63, 10.30 | 26.88, 20.14 | 9.8, 16.1 | 1.65 |
| | 1 | 160 | 10.77, 10.11 | 27.44, 18.19 | 9.5, 19.7 | 2.06 |
| | 2 | 160 | 9.29, 8.85 | 22.11, 17.12 | 12.4, 19.2 | 1.55 |
| Table | 0 | 160 | 9.89, 9.61 | 22.91, 18.72 | 12.2, 17.4 | 1.43 |
| | 1 | 160 | 10.71, 10.19 | 22.47, 18.88 | 13.5, 18.3 | 1.35 |
| | 2 | 160 | 10.14, 9.68 | 21.99, 17.60 | 13.4, 20.1 | 1.50 |
| Draft | 0 | 160 | 10.57, 9.61 | 22.10, 15.38 | 13.8, 27.6 | 2.00 |
| | 1 | 160 | 10.28, 10.59 | 28.42, 19.65 | 8.8, 17.5 | 2.00 |
| | 2 | 160 | 10.15, 10.35 | 20.84, 16.60 | 14.9, 25.5 | 1.71 |
| All twelve | | 157 | 10.2, 10.1 | 23.5, 18.2 | 11.8, 19.1 | **1.63** |
| Eight at once on two nodes | 0 | 100 | 12.78, 14.13 | 31.26, 33.36 | 5.4, 5.1 | 0.96 |
| | 1 | 100 | 14.23, 13.51 | 31.87, 28.88 | 5.6, 6.4 | 1.15 |
| | 2 | 100 | 11.48, 13.19 | 29.57, 33.10 | 5.5, 5.0 | 0.91 |

The simulation predicted 1.66. The goal of 2.0 is **missed** until a verified row or a draft pass costs less.

Eight requests at once gain nothing, and two of the three pairs are slower. The cause was not examined, and the sessions' distribution over the nodes
was not recorded. Possible causes are that drafting pauses beside a prefill, and that four streams leave AVX2 few cheap rows.

### The draft model by itself

The two commits differ in more than drafting, so each run of 20e63a9d repeated one request on a new cluster with `--draft-model none`.

| Request | Tokens/s of 0.2.4 | Without the draft model | With it | Its own gain |
|---|---|---|---|---|
| Summary, pair 0 | 9.8 | 9.8 | 16.1 | 1.65 |
| Table, pair 1 | 13.5 | 18.0 | 18.3 | 1.01 |
| Draft, pair 2 | 14.9 | 14.8 | 25.5 | 1.72 |

In two requests the draft model is the whole gain. The table was as fast without it, which is unexplained: it may be noise, or another text, since the
answers were not compared. In the three runs, the first node's first candidate was correct for 86 of 110, 490 of 652 and 99 of 147 drafted tokens.

Not measured: AVX-512, sampling at a temperature, and the gain on whole contracts and on short answers.

### Earlier attempts

The first series had no baseline, because 0.2.4 refused a parameter of the tool. It ran on four nodes of 8 threads with AVX2 only, with answers cut at 256 tokens.
The first candidate was correct for 74% of the drafted tokens after 1,500 tokens, and for 59% on the whole contract.

| Request | Answers | Mean tokens | First token | Complete answer | Tokens/s |
|---|---|---|---|---|---|
| A clause, from 1,500 tokens | 2 | 199 | 7.5 s | 19.3 s | 13.2, 19.7 |
| A summary of them | 2 | 256 | 7.4 s | 22.7 s | 15.8, 17.6 |
| A table | 2 | 256 | 7.4 s | 21.7 s | 17.2, 18.6 |
| A draft | 2 | 256 | 7.2 s | 21.0 s | 22.1, 15.8 |
| A short answer | 2 | 47 | 7.4 s | 11.1 s | 14.6, 10.2 |
| A summary of 12,000 tokens | 1 | 256 | 58 s | 87 s | 8.8 |
| Eight requests at once on two nodes, cut at 200 tokens | 8 | 191 | 11.2 s | 36.8 s | 7.4 |

Two pairs then ran on a saturated host, where the baseline alone varied twofold: 6.1 against 11.7 tokens/s with drafting, and 8.9 against 5.8.

## Wrong guesses

- The first policy valued a draft pass as one more child for each node. It skipped the pass whenever lookup had a fair match, drafted 43% of the
  tokens, and gave 1.8 and 2.9 tokens a step on two real answers. A better child also raises all its descendants. With that counted, it drafted 80%.
- The first short context had 64 leading tokens, which are the chat template's system prompt. The parties' names follow it.
- Guessed weights trusted the 1B model's log probabilities more than twice as much as the fit does, so second candidates were rarely verified.
  Once that model has read everything, a lookup match adds almost no information.
- The tree was expected to be the larger part. It adds 5% over the chain.

## Not built

- Selecting the parts of a whole contract by word overlap. The prototype's simulation gave the same speed for 256 and for 1,500 selected tokens.
- Drafting on an idle peer, which that simulation puts at 15% more.
- A faster draft pass. One row takes 5.9 ms on four threads, against about 3.3 ms for reading its weights and cache. Its largest part is the expansion of 4-bit weights.
