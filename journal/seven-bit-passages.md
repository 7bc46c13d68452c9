# 7-bit products for selected passages

## Question

On [six AVX2 machines](two-releases-in-the-office.md), 9 of 25 requests for passages were admitted at a predicted 3.5 to 3.9 s and then missed the deadline,
and the time before the assignment had risen by 0.2 s. Passages still used 8 bits. What do [7 bits](seven-bit-products.md) gain for them, where does that time go,
and what share of the office's mix is on time at Zen 5's speed? What do sixteen wired machines make of a whole contract?

One 32-core host cannot give six nodes 8 cores each, and its nodes share memory bandwidth. This needs six machines and a client, and ten more for the last question.

## Accuracy

The real 8B, on the six contracts of the [whole-contract step](seven-bit-products.md#accuracy-with-compression). [The table](../docs/internals/calibration-tables.md) has every row.
Token agreement is 97.6% to 98.1% for `retrieval-70-7bit` and 97.7% to 98.6% for `rows-3-7bit`, at 768 to 3,328 tokens. The lowest end of an interval is 96.8%, against a floor of 96%.

| Share of the whole contract's score, on 99 questions of four contracts | 8 bits | 7 bits |
|---|---|---|
| 8% read | 95.2% | 95.3% |
| 12% read | 98.0% | 98.5% |

Those differences are noise. 25% was not scored at 7 bits, so it keeps 8. All this took about 400 CPU-minutes.

## Idle first token

The machines, links and stand-ins are as in [the last comparison](two-releases-in-the-office.md#method-and-stand-ins): Zen 3 with only AVX2, and random weights.
Build 60db362a with this table and release 0.2.4 ran in turn, three times, each time as a new cluster with four requests that read 12%. Steal time was 2% to 5%.

| Build | Every run, in seconds | Median | Until the assignment | The mean task's compute |
|---|---|---|---|---|
| 0.2.4 | 4.82, 4.78, 4.71, 4.68; 5.03, 5.47, 4.99, 4.97; 4.83, 4.96, 4.74, 4.92 | 4.88 | 0.26 | 3.89 |
| 7 bits | 4.82, 4.55, 4.91, 4.34; 4.50, 4.10, 4.28, 4.15; 5.62, 4.82, 4.46, 4.74 | 4.53 | 0.44 | 3.38 |

**Compute gains 1.15, but the first token only 1.08**, and the third pair gained nothing. The target was 1.34. The probes take back 0.18 s.

I first calibrated only `retrieval-70-7bit`, because the selection steps name `retrieval-70`. Three requests with a provisional table had slices of 192, 256 and 320 tokens,
and tasks of 2.3 to 4.0 s: that step has summary heads, which rule out [boundaries inside a block](partial-blocks.md). With `rows-3-7bit` as well, the planner chose it for 11 of 12 requests.
The median wait beyond the mean task fell from 0.84 to 0.58 s, in runs that did not alternate.

In three timelines, the embedding ended after 292 to 354 ms, and each probe or expansion after about 150 to 200 ms. Random weights made the line probe scan further twice, once until 481 ms.
The four model tasks and the embedding are about 1.2 machine-seconds, so six of these machines cannot take under 0.2 s.

## The office's mix

The stand-in `heads=8,feed_forward=2688` has the 8B's bytes, and about Zen 5's first-token times on these machines. It got 60 requests in 12 minutes, once,
by [the earlier method](routing-in-the-office.md#method), with the real 8B's share of selections. **34 of 60 (57%) were on time**, against a target of 60% and a ceiling of 37.
They took 1.8 to 3.8 s, and three of them read 24%. Release 0.2.4 was not run under load.

| Cause of a miss | Count |
|---|---|
| Routed to the whole contract, and refused. Two predictions for a whole contract were 8.3 and 9.3 s | 23 |
| Sent with `scope: "passages"` but not selected, presumably because random weights translate nothing | 2 |
| Admitted, and refused at the deadline | 1 |

## Taking rows from a slow machine was not built

These are estimates. A slice of passages has under four blocks, so moving one is coarser than the 8% by which machines vary. In a whole contract, a machine that takes
the end of another's slice at half depth needs about 1,900 rows of 20 layers at cache precision. That is 84 MB, or 0.75 s of a 900 Mbit/s link, to save at most the 1.0 s of imbalance.
Taking a slice's first rows instead would return only about 6 MB, and is the variant to try. Neither brings a whole contract near 4 s on six machines.

## Failures

- A first alternation, which included 8 bits in the new build, ran on a fixed schedule. One machine had 55% steal time, the cluster was late, and the client reached the wrong build. It was discarded.
- The client's machine was lost during a run of the mix with the full 8B shape, with its results. The stand-in's figures are from its printed report.
- **Sixteen machines showed no gain over 0.2.4**, with much steal time. All four clusters of the new build inferred shared capacities that did not exist,
  and one used only 8 machines: 15 s for a whole contract, against 11 to 13 s. The inference was corrected in 482453ef, which has run only in simulation. The single runs were not kept.
- Requests for a whole contract waited 0.3 to 2.4 s for an embedding that they did not use.
