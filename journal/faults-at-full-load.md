# Faults with 25 whole contracts

## Problem

With the 8B model, a crash had paused a stream for up to 9.6 s, and for 61 s with another machine off. Only 65% of the requests for passages were on time during faults.
Each figure came from one run on borrowed machines, so no change could be judged.

`tools/simulate_fault_table.py` now runs that load in the simulator, and forks each trial from one warm-up. [The manual](../docs/internals/faults.md#the-simulated-office) has the method and the result.
The baseline, with seeds 0 and 1:

| Fault | Trials on target, of 12 | Worst gap | Requests on time |
|---|---|---|---|
| One crash | 11 | 2.1 s | 24 of 33 |
| 5 s; 40 s after another's restart | 5; 12 | 11.2; 2.0 s | 12 of 21; 22 of 27 |
| With one machine off | 10 | 27 s | 4 of 27 |
| Slow link; busy CPU; join | 12 each | 0.8 s | 28; 32; 33 of 33 |
| SIGTERM | 8 | 1.5 s | 22 of 33 |
| Two crashes; partition | 2; 0 | Over 30 s | 0 of 33; 0 of 35 |

## Causes

- **No session had a spare.** A spare needed 40% of a node's memory, and a full office has none.
- **A takeover's prediction omits the other takeovers of its node.** They run one after another, beside a decode that keeps about a third of the threads. Two that were
  predicted at 0.46 and 0.68 s gave a gap of 2.1 s. On real machines, file reads and page faults add to that.
- **A resume chose among the holders by a hash**, and ignored how the owner had divided its sessions.
- **A resume did not adopt a draining owner**, or one that replied before it noticed the loss of its gateway.
- **A re-split kept its 3,000 tokens**, with 2 s left. A hedge only had to be faster than its job, not on time.

## Changes

Each row adds to the previous one. The host was saturated, so each was run on the rows that it concerns, with 6 or 12 trials. Seeds differ, so small differences mean nothing.

| Change | Effect |
|---|---|
| Spares on disk, behind first copies | 5 s after a restart: 11.2 to 3.7 s. Two crashes with 7,000 MB budgets: over 30 to 5.3 s |
| Adoption, and the owner's order for resumes | SIGTERM: 1.5 to 0.8 s. One crash: no gain, 2.05 to 2.27 s |
| Re-splits that can be on time, with fewer passages | No gain in the table, 25 of 45 to 25 of 44, where memory caused most refusals. The scenario `shortened_resplit` went from a refusal to 3.1 s |
| Attention from encoded spans, which frees a third of a session's memory. Measured with the rows' copy during the prefill, kept summaries and reports of queued transfers | One crash: 11 to 21 of 22 on time. Two crashes: 5.1 s at the real budget. Nearly all of that is probably the memory |
| Spares at 32 and 64 tokens, not 256 and 512 | One crash: 10 to 12 of 12 trials within 2 s |
| The first spare during the prefill | The standby and the owner crash 1 s apart at the first token: 8.2 to 1.0 s. With a restart in between: 4.6 to 1.1 s |

## Rejected

| Option | Reason |
|---|---|
| A decode step of 0.6 s instead of 0.4 s beside an urgent prefill | One crash fell from 1.94 to 1.83 s, and 21 of 22 requests were on time, as in an earlier run without it. Gaps without a fault rose from 0.62 to 0.87 s |
| Copying the summaries during the prefill too | By the [measured cost of a byte](transfers-cost-compute.md), two whole copies take 1.4 s of the owner's CPU before the first token. The rows alone take 0.7 s of about 12. That cost is calculated: the simulator omits it |
| Raising the limit of span files | Four copies of 25 contracts nearly fill it, so spares yield at 90% |

## Partitions and lost gateways

| Change | Effect |
|---|---|
| The founder of six machines is a replica of every record. Its half serves in a 3-3 partition, and any four machines include one of three replicas anyway | Streams that ended with an error in 18 partitions: 8 to 0. Trials on target: 11 to 15. The founder stores twice its share |
| The tasks of a suspected gateway are no backlog | No gain alone |
| Nor are their transfers | The retry after two crashes in an idle office: 3.0 to 2.2 s. No gain in the table |
| Meanwhile no request is planned on a suspected node | Without this, the two rows above admitted another request into the retry's time, and then refused it |

Rejected: refusing a retry at its first attempt's deadline. That would empty the column of late requests, but give nobody an earlier answer, and a retry is promised to keep its admission.

## What remains

- One crash in 18 took 2.07 s. Detection takes 0.45 s, and a node with two replays of nearly 64 tokens needs 1.5 s. That is no physical limit: one batch would save one read of the weights.
- One busy CPU in 18 gave 1.03 s, where the previous run's worst was 0.99 s. Its trace was not read.
- The three long partitions all left two wired machines and the 100 Mbit/s one. 25 contracts of about 370 MB need 9.2 GB, and two budgets have 9.1 GB, so some must run on the slow machine.
  It gets no spares, and 370 MB take 30 s on its link. Copying all 25 there beforehand would take 12 minutes of that link, and exceed its span files' limit. Alternating streams from disk meanwhile is not built.
- At a whole contract's first token, its spare has the rows but not all summaries. Losing three machines then recomputes one slice, in 6.4 s.
- Six first tokens were late by the client's clock, in the rows with two or more failures. The five whose traces were read, before the changes above, had lost their gateways 0.1 to 1.9 s into the prefill.
  The client's failover takes 0.75 s, the shortest prompt 1.3 s on four idle machines, and the takeovers that run first about 2 s after two crashes. That sum exceeds 4 s, unless streams wait for the retry.
- A re-split is planned behind later requests, although it runs ahead of them. Two requests that were in prefill when a link fell to 20 Mbit/s were both refused, presumably for that reason.
