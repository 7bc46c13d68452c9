# Two releases on the same six machines

## Question

What do [selection on peers](selection-latency.md), [7-bit products](seven-bit-products.md), [zones](zones.md) and the
[rule for erratic nodes](erratic-nodes.md) give against release 0.2.4, with the office's links and the 8B's shape?

One 32-core host cannot give six nodes 8 cores each, and its nodes share memory bandwidth, so this needs six machines and a client.
The [previous run](routing-in-the-office.md) had no 0.2.4 to compare with, and two of its machines had much steal time.

## Method and stand-ins

- The machines have 8 virtual AMD EPYC Zen 3 cores with only AVX2, and an int8 peak of 1.3 to 1.5 TOP/s: **about a quarter of the office's**.
  Five were replaced for 16% to 45% steal time, which then appeared on others.
- The links have the office's caps and MTU. Delay, jitter and loss apply to what the Wi-Fi hosts send. Traffic passes through tunnels that use the nodes' cores.
- The weights of the 8B and of the draft model are random, with a borrowed calibration table. The tokenizer and the encoder are real.
  The probes and the expansion run, but decide nothing. The selection floor is 0.85, and the memory budget 4,550 MiB.
- Each request has a new key and a CUAD contract of 12,000 tokens with a unique first line, pasted before its question.
- Build e647a317 and 0.2.4 ran in turn, twice, each time as a new cluster, with at most 4% steal time. That build has no 7-bit step.
  Build c5568191 has one. It ran last and **did not alternate**, and one or two machines had 17% to 46% steal time during each of its whole contracts.
- Answers were compared with their records, but not recomputed.

## Idle first token

**No gain in the first token is shown.** Times are in seconds, at the client. The deadline is 90 s for a whole contract and 8 s for a clause.

| Request | Build | Every run | `capacity` |
|---|---|---|---|
| Whole, with row clusters | 0.2.4 | 38.4, 39.2, 40.1, 35.8 | 34.6 |
| | e647a317 | 39.7, 39.0, 37.7, 35.7 | 33.7 |
| The same at 7 bits, with steal time | c5568191 | 60.6, 46.7, 41.6, 37.1, 39.4, 32.9 | Not run |
| A clause, reading 12% at 8 bits | 0.2.4 | 4.75, 5.06, 5.43, 4.70, 5.97, 5.11, 5.01, 4.58 | 4.6 |
| | e647a317 | 5.95, 5.31, 5.00, 5.06 | 4.8 |
| The same, with up to 33% steal time | c5568191 | 6.05, 6.35, 6.08, 6.35 | Not run |
| A clause with a deadline of 10 s | e647a317 | 6.62, refused at 10.02, 10.02, 9.52 | |

In the last row, the two slow answers read 24%, predicted at 9.9 and 9.8 s. The planner chose the larger share with almost no margin to the deadline.

| Mean, in seconds | Until the assignment | The mean task's compute | Wait for inputs and the slowest task | Upload, commit and delivery |
|---|---|---|---|---|
| A clause, 0.2.4 | 0.28 | 4.00 | 0.70 | 0.10 |
| A clause, e647a317 | 0.48 | 4.03 | 0.74 | 0.08 |
| A clause at 8%, on time in the load below | 0.47 | 2.67 | 0.52 | 0.11 |
| Whole, 0.2.4 | 0.06 | 34.7 | 3.5 | 0.2 |
| Whole, e647a317 | 0.46 | 33.8 | 3.6 | 0.1 |
| Whole at 7 bits, the last three | 0.53 | 30.8 | 5.0 | 0.1 |

## Each change

- **Selection on peers.** The probes and the expansion still cost 0.2 s more than 0.2.4, which has neither. `capacity` predicted 0.21 s for the selection, against 0.48 s until the assignment.
  The previous run's 0.62 s was on other processors. A random draft model probably writes its limit of 16 tokens, which overstates the time.
- **7-bit products.** In the last three runs, the five machines with little steal time computed a token in 14.1 ms, against 16.8 ms at 8 bits and 17.2 ms in 0.2.4.
  That is a gain of 1.19, from runs that did not alternate. While all six were quiet, the planner predicted 26 to 28 s, but none was measured then.
- **Zones.** The links were capped independently, yet **all three clusters reported shared capacities**, each time others. One put the 900 and 100 Mbit/s nodes behind 323 Mbit/s,
  and all put a wired node on a channel. The tunnels' varying rates may be the cause. The cost was not isolated.
- **Erratic nodes.** A slow node's advertised rate fell from about 1.2 to 0.36 TOP/s within 20 s. But steal time moved between machines within minutes:
  a node that had recovered computed for 11 s while one that had become slow took 55 s, without a re-split.

## The office's mix

c5568191 got 40 requests in 8 minutes, by the [previous method](routing-in-the-office.md#method), with the real 8B's 74 selections of 120. Steal time was 1% to 8%.
**10 of 40 (25%) were on time**, in 3.59 to 3.91 s, reading 8%, at 5.7 to 7.2 tokens/s. That is 10 of the 25 routed to passages, where e647a317's `capacity` predicted 65%.
These machines leave no slack, so the share on the office's is still unmeasured. Release 0.2.4 was not run under load.

| Cause of a miss | Count |
|---|---|
| Routed to the whole contract, and refused | 15 |
| Admitted at a predicted 3.5 to 3.9 s, and refused at the deadline. One was re-split | 9 |
| Refused at once as busy | 4 |
| Not English and not selected, presumably because of the random draft model | 2 |

## Mistakes, and what was not run

I assumed that e647a317 had the 7-bit step, and read its plans only after both pairs. A start script that had not been tried created no cluster, which cost five minutes.
So the gap after a kill with 25 sessions was not measured. Neither were attached files: the converter could not start on these machines.

## Open question

What share of the office's mix is on time with the released code and the 8B's full shape? The only run that reached 57% used a [narrowed shape](seven-bit-passages.md#the-offices-mix)
and an earlier build. For the reason at the top, this needs six machines and a client.
