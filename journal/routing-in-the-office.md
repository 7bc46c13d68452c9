# Routing on six machines

## Question

With [routing](request-routing.md), what share of all requests of an office's mix gets a first token within 4 s, on unseen
contracts of 12,000 tokens, at 300 requests an hour? The target is 60%. Release 0.2.4 reached at most 37%.

The office has six machines of 8 cores, with memory budgets of 16 GB. One 32-core host cannot give six nodes 8 cores each,
and its nodes share memory bandwidth, so the question needs separate machines.

## Method

- Six machines of 8 cores run one node each, behind the office's wired and Wi-Fi links. Their processors are recorded first.
- The nodes use random weights of the 8B's shape. Random weights cannot classify a request, so `scripts/loadgen` sends the
  real 8B's recorded decisions as `scope`. The probe and the 1B's [expansion](request-expansion.md) are to run on random
  weights, so that their time counts.
- Arrivals are Poisson. A unique first line makes every contract a cache miss. A refusal counts as a miss.
- The idle first-token time of a clause request is recorded with its phases.
- If the processors have only AVX2, a narrower stand-in shape approximates the office's first-token times in a second run.

## Result

**5 of 44 requests (11%) were on time, so the target is missed.** The machines were slower than the office's, and two had much CPU steal time,
so the share on the office's Zen 5 machines is still unmeasured. It cannot reach 60% on this mix: the 8B selects passages for 71 of 120 requests (59.2%),
and a whole contract takes over 11 s there. Release 0.2.4 was not run on these machines, so the 11% does not compare with its 37%.

Each row is one run of ee5fa16 at 300 an hour, with answers of 200 tokens and a new key for each request, so no context, embedding or probe result was cached.

| Shape | All requests on time | Those routed to passages | Steal time, as a share of each node's non-idle time |
|---|---|---|---|
| 8B, 8.5 minutes | 5 of 44 | 5 of 26, in 2.98 to 3.91 s, reading 8% | 73%, 3%, 13%, 8%, 5%, 36% |
| `heads=16,feed_forward=8192`, 3.4 minutes | 0 of 17 | 0 of 10 | 74%, 25%, 37%, 4%, 58%, 39% |

The processors were virtual AMD EPYC Zen 4 cores (family 25, model 17) with AVX-512 VNNI. They prefilled at 1.6 to 2.7 TOP/s at the start,
and a whole contract was predicted at 18 to 19 s. The second shape has 63% of the 8B's linear arithmetic, to approximate Zen 5. It failed as a stand-in:
steal time had spread to five machines, and the first prefilled at 0.6 TOP/s and had not yet loaded its draft model when the run began.

### Causes of the misses

| Cause | 8B | Stand-in |
|---|---|---|
| Routed to the whole contract, and refused. Passages would suffice for 5 of the 18 | 18 | 7 |
| Admitted, but refused with no first token at the deadline | 13 | 4 |
| Too much of the deadline passed before admission. The gateway was the first node for 5 of the 6 | 6 | 4 |
| Answered, under 0.1 s late | 1 | 1 |
| Refused by its predicted time | 0 | 1 |
| A Spanish request was not selected, presumably because a random draft model writes no English headings | 1 | 0 |

In the 8B's run, **15 of the 19 admitted requests were re-split without the first node**, mostly 1.7 to 2.3 s after their arrival. The planner kept giving that node slices,
and its advertised rate was still 1.6 TOP/s at the end. The cause was not investigated. Excluding a node that is repeatedly late is the first change to try.

### An idle clause request

Of 12 sequential lookups, 6 were on time. Two were not English, four were re-split without the first node, and one had that node as its gateway.
The other five took 2.69 to 2.91 s for about 970 tokens:

| Phase | Mean |
|---|---|
| Until the assignment: tokenising, probes, expansion, embedding and planning, which were not timed separately | 0.62 s |
| The mean task's compute | 1.57 s |
| The wait for inputs and for the slowest task | 0.46 s |
| Upload, commit and delivery | 0.11 s |
| **First token** | **2.76 s** |

### Differences from the method, and wrong guesses

- `"scope": "whole"` skips the probes. Those requests were sent with `auto`, for which a borrowed table's probe runs and selects nothing.
- The draft model had the 1B's shape. With random weights it probably always writes its limit of 16 tokens, which overstates its time.
- The requests were drawn without replacement, in the mix's proportion of decisions. Arrival times were Poisson, conditioned on their count.
- Delay, jitter and loss applied to what the Wi-Fi hosts send. The client was a seventh machine. Answers were compared with their records, but not recomputed.
- Checking instruction sets is not enough. The idle run already showed the first machine's steal time, and I should have replaced that machine then.
