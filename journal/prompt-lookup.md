# Speculation by prompt lookup

## Problem

A decode step of the 8B model reads 8.4 GB for one token. A further row's arithmetic is about 5% of that time, and
answers about contracts copy from them. A long answer also keeps its node slow for the next prefill.

## Options

| Question | Option | Result |
|---|---|---|
| What proposes | A draft model | A second model in memory, with its own prefill of the contract. [Added later](draft-model-speculation.md) |
| | The longest earlier match (chosen) | One pass over the tokens updates all match lengths, so it needs no index |
| How to accept | Rejection sampling | Keeps the distribution, but not the tokens of the reference run. Not built |
| | Sample as usual, and compare (chosen) | A draw depends only on the seed and the position, and a row's bits not on its batch. The generator sees only accepted positions, in order, so penalties, stops and the loop rule need no rollback |
| Rejected cache rows | Leave them (chosen) | The causal mask hides them, and the next step overwrites them. Only a head server needed a change: its rows can now be replaced |
| How many | A fixed count | With 25 streams a step is arithmetic, so each miss is a loss. Not built |
| | The most tokens a second in all | One quoting stream would slow 24 others by about a quarter. Not built |
| | The highest geometric mean of the streams' rates (chosen) | Up to 11 tokens for a lone stream, and about one for a quoting stream among 25 |

[stalls.md](stalls.md) adds a bound on what proposals add to a shared step.

Each stream learns its hit rate for five classes of match length. It scores its prediction at every token, also when it proposed nothing,
so a stream that stopped proposing starts again at no cost. The priors are guesses, worth four observations each.

The cost of a row depends on the instruction set and the context, so the node fits it to the differences between consecutive
steps. In a test where one step in 23 is ten times slower, the plain least-squares fit gave 0.082 for a cost of 0.05. Each residual is now
bounded. The fit decays to its prior, or one slow period would end speculation for good. Beside a prefill the cost counts three times,
an estimate, because a longer step there takes threads from a first token.

The step time that the planner learns is divided by the fitted cost of the proposed rows. It is still the time of
one token without speculation, so predicted stream rates are lower bounds.

## Measured

`speculation_benchmark` alternated runs without and with it.
These are greedy answers, with real weights, to prompts of 1,500 to 1,800 tokens, on four Zen 5 threads of a shared host,
whose speed varied by up to half between runs. The 350M model has three runs, and the 8B model one.

| Model | Answer | Tokens a step | Speedup |
|---|---|---|---|
| granite-3.3-8b | A quoted clause; a summary | 10.5; 1.8 | 9.0; 1.26 |
| granite-4.0-350m | A quoted clause; a summary | 8.8; 1.3 | 4.9 to 6.1; 1.25 to 1.30 |
| | A summary of 11,800 tokens | 1.3 | 1.01 to 1.13 |
| | 25 summaries at once, at temperature 0.7 | 1.01 to 1.14 | 1.01 to 1.40 |
| | A poem at temperature 1.2 | 1.02 | 0.96 to 1.18 |

The 8B model went from 6.5 to 58 tokens/s on a quoted clause. Its
summary had 1.78 tokens a step but only 1.26 times the rate; the host was then half as fast as in the run before, so that
ratio is uncertain. The rows for one stream and a short prompt were measured before the residuals were bounded.

At 11,800 tokens the 350M model gains little from the same 1.3 tokens a step. Attention is a larger part of a row there, and
several rows of one head run on one thread, where a single row is shared between threads.

`random:granite-3.3-8b` has 4.8 tokens a step when greedy, because it loops, and 1.00 at temperature 1. The load generator therefore
samples random models at temperature 1. Speculation stays on for them, so that the fault tests cover it.
