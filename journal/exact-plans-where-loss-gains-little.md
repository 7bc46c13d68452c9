# Exact plans where a loss gains little

## Problem

On two nodes of four threads, the 8B model twice answered that a notice period of 24 months "or such greater period" could be shorter. The plan was
`clusters-20-7bit` in two slices. With `accuracy_floor=1` the answer was right, and its first token came after 71 s, against 74 and 94 s.

The planner took the fastest plan at the floor, and a more accurate one only within 5%. Two more things were wrong with such a plan:

- The repeated passages, which exist so that the model sees the question's clauses well, counted as document text and got 7 bits.
- On many machines the last slice is shorter than those passages. The question then saw a part of them through cluster means.

## What the loss gains

Predicted idle first token of the 8B model, in seconds (`seqsplit capacity` with `--accuracy-floor` 0.96 and 1):

| Machines | Tokens | Fastest | Exact | Ratio |
|---|---|---|---|---|
| Two of 1.4 TOP/s on one host | 11,000 | 86.6 | 107.9 | 1.25 |
| Two of 3.2 TOP/s, 900 Mbit/s | 11,000 | 38.3 | 49.2 | 1.28 |
| Two of 6 TOP/s on one host | 1,460 | 2.50 | 2.96 | 1.18 |
| Six of 3.2 TOP/s, the office's links | 1,460 | 2.12 | 2.80 | 1.32 |
| The same | 12,000 | 14.7 | 24.3 | 1.65 |

The reported case, with real weights on two nodes of five Zen 5 threads: the same contract as plain text, 12,620 tokens with its repeated passages, greedy.
The question was asked in four wordings, as the harmless change. The time is of the first wording's complete answer, once each, on a busy host.

| Plan | Predicted first token | Complete answer | "Greater period" right |
|---|---|---|---|
| `clusters-20`, which release 0.3.1 chose in this run | 49.0 s | 48.3 s | 4 of 4 |
| `clusters-20-7bit`, with the repeated passages at 8 bits | 39.5 s | 45.4 s | 4 of 4 |
| Exact | 47.5 s | 47.0 s | 4 of 4 |

**The wrong answer did not come back**, so this shows no rate: the trial's text came from a Word file, and its plan with 7-bit passages was not among these runs.
The times agree with the trial. On two machines the loss is predicted to save a sixth, and saved 3%.

## Options

| Rule | Result |
|---|---|
| Exact whenever it meets the deadline | Not built. The page's deadline for a whole contract is 2.5 times the prediction, so the office would wait 24 s instead of 15. A deadline is a limit, and says nothing about what a person minds |
| A larger tolerance for every more accurate step | Not built. `clusters-20` would replace its 7-bit twin for 17% more time and 0.1 points, which is inside the table's noise |
| Exact if its first token takes at most 30% longer | 9 simulator scenarios failed. I had counted only the first token, but exact spans are also three times as large: ten cached contracts no longer fitted, and 2 of their 10 follow-ups missed the deadline |
| The same, counting the longer copy to the standby | One scenario failed: 24 simultaneous requests with a long deadline all became exact, and evicted another answer's spans |
| **The same, and only while no request queues** | All pass |

## Decision

After the choice of the prompt, the scheduler plans it again with a floor of 1, on any subset of the nodes. It takes that plan if all of these hold:

- The added time, with the standby's copy, is at most 30% of the prefill, and a third of what the lossy plan leaves of the deadline.
- The added memory is at most a third of what the owner has left, cached contexts included.
- None of the nodes has a backlog, and the expected refusals of later requests stay within the allowance of [a longer prompt](choosing-the-share.md).

The second search runs only on an idle cluster, so it costs nothing under load. The office's plans do not change.
A cluster whose floor is below the default skips it. Otherwise nothing could obtain the fastest plan on an idle cluster, as benchmarks and the tests of 7-bit rows must.

Repeated passages keep 8 bits. The text after the last document, up to 1,024 tokens, lies in the last slice whenever earlier slices are seen through means;
the nodes that compute it exchange rows. A test bounds that cost on 32 machines at a fifth of the time. Both use only fields that plans already had.

## Still lossy

- A question that is read whole without `repeat_passages` sees its clauses as it sees the rest. A range of exact rows inside a summary needs a new layout and its calibration.
- Selected passages are compressed as they were scored, unless the rule above makes the plan exact.
