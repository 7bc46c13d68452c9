# Choosing how much of a contract to read

## Problem

The 8B model reads an eighth of a contract in about 2 s on `office`, a quarter in about 3.3 s and all of it in 12 s.
Reading more is better for the person who asks, and makes the next person's refusal more likely. The choice needs
the cluster's load and its caches, which only the scheduler knows. The text is known only to the gateway.

## Where the choice is made

| Option | Result |
|---|---|
| The gateway asks the scheduler for a share, then selects | A second round trip, and the scheduler cannot see that one share of a follow-up is cached, since it has no block hashes yet |
| The gateway tries the longest prompt, and a shorter one after each refusal | Up to three round trips, and it reads the most that fits, which leaves no room |
| **The gateway offers every prompt with its block hashes** | One round trip. Ranking dominates the cost of selection, and is done once for all of them |

The header's `prompt_tokens` are what the model reads, and the whole prompt is a second field. The other way round
would match the record's JSON, but every worker, span hash and recovery path would have had to apply the ranges.
As built, the engine does not know of selection. The one trap was the span's name, which hashed the plan's ID: with
kept ranges in it, no follow-up could have reused its first turn.

## The rule

Behind work that ends after B seconds, the nth later request, of service time S, is refused if it arrives within
B + nS - L, where L is the deadline less its margin. For Poisson arrivals that gives the expected refusals in closed
form. A longer prompt is taken if it adds at most 0.0025 of them over the fastest.

At 300 an hour, a quarter (B = 3.1, S = 1.7, L = 3.5) exposes 1.3 s to any arrival, which is 0.10 refusals, so the
eighth is read. The quarter wins below about 7 an hour. I had expected "quiet" to mean 50 an hour. A rule of "more
whenever the cluster is idle" would have cost those 10 points at 300, since the cluster is idle for most arrivals.

The rate is the highest over all windows that end now, each lengthened by a minute. A fixed ten-minute window would
read a quarter for the first requests of a burst. Its cost: a second question within about eight minutes of the first
already counts as load.

## Follow-ups

Appending half a budget of passages for each turn keeps the cache, and follow-ups took 1.6 to 1.8 s. But the fourth
turn reached 3,700 tokens, beyond the lengths at which its compression was calibrated, so it could reuse nothing and
got a 422. The same would happen after an eviction.

A fixed restart at every third turn is deterministic, but discards a good cache and does not help after an eviction.
Instead the gateway also offers the prompts whose passages start at each of the last three turns. The API is
stateless, so it does not know where an earlier request restarted; the block hashes tell the scheduler.

## Not done

A re-split keeps its prompt. It could fall to a shorter one to save the deadline, but then a crash would change how
well a question is answered. A request that is repeated after its gateway's crash does take the shortest.

## A step of 8%

At 900 an hour, a queue model said that 95% needs a request to occupy the office for 1.6 s, and it took about 2 s beside the streams.
Finer slices and distributed embedding gave 0.18 s. The floor of 0.85 was far below the 0.96 of the smallest step, so a smaller step was
scored: one share, on the same eight held-back contracts, with the sample fixed beforehand.

| | 12% | 8% |
|---|---|---|
| Correct, of 135 | 113.3 | 111.2 |
| Paraphrases, of 24; lists, of 8 | 22; 3.8 | 20; 3.2 |
| Score against the floor | 0.960 | 0.948 |
| Within 4 s, as the smallest step, of the same 102 arrivals at 1,110 an hour | 86 | 97 |

The last row's runs were consecutive, and the second build also interleaved decode. I expected reference chains to suffer, and they kept 14 of 16.
Most of the gain in capacity therefore comes from reading less, not from computing faster. An office that wants 12% always sets a floor of 0.95.

That run also showed queued requests reading 12% and finishing late. The occupied time was divided by the whole number of such plans that fit
side by side, so 12% on three nodes counted as cheaper than 8% on four.

## The margin of a longer prompt

Where even the idle cluster has little slack, the planner admits a plan with less than its 8% margin, since the alternative is a refusal. That applied to each variant by itself.
With a deadline of 10 s, [six machines](two-releases-in-the-office.md) therefore read 24% at a predicted 9.9 s instead of 12% in 5 s, and two of four requests missed.
Now only the variant with the earliest first token can be taken without the margin.
