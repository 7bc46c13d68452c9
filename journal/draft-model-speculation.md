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

[numerics.md](../docs/internals/numerics.md#speculation) has times through HTTP. On those answers from 1,500 tokens, the first candidate was correct for 74% of
the drafted tokens, and on the whole contract for 59%.

The gain over release 0.2.4 is **not measured**. That release refused a parameter of the tool in the same series. Two later pairs ran on a saturated
host, where the baseline alone varied twofold: 6.1 against 11.7 tokens/s with drafting, and 8.9 against 5.8. The simulation above gives 1.66 times,
and about 1.8 for two of its greedy answers, so the goal of 2.0 is probably missed until a verified row or a draft pass costs less.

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
