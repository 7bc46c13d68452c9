# Scheduling by due times

## Problem

On six Zen 4 machines of 19 TOP/s in all, with the 8B shape, release 0.3.1 served 0 of 60 questions on time beside 25 whole-contract sessions,
and 3 of 32 beside a whole read. A stream kept 20% to 52% of its rate beside a read that nobody awaited. The simulator had predicted 40 of 40.

| Cause | Evidence |
|---|---|
| Decode got what one step in 400 ms takes, up to four fifths of a node | A step of five such sessions took 400 ms |
| A node counted all future transfers of a long read as its backlog, although a question's chunks leave first | Sending the reads as flex gave 23 of 25 |
| Decode had a third of the threads beside any long prefill, and could not draft tokens | 3 tokens/s, from 15, with real weights |
| A work class ran in the order of admission | A retry that needed 1 s waited 25 to 120 s |

## The simulator first

Commit 1128eefc has these costs with the old rules.
The fake executor now preempts inside a layer. `has_measured_costs=1` charges 10,000 operations for each transferred byte to both ends, and makes a step's attention
take four times the reading of its caches. Its three rates were fitted to the first three rows. The planner knows nothing of the attention factor, except through its measured steps.

| Release 0.3.1's rules | Real machines | Simulator |
|---|---|---|
| Idle first token of 12,026 tokens | 17.1 s | 16.4 s |
| The same of 1,461 tokens, with 0.45 s of upload and selection | 2.84 s | 2.44 s, so the questions below have 1,700 tokens: 2.85 s |
| One session of 12,000 tokens; each of 25 | 5.4; 2.4 tokens/s | 5.35; 2.6 |
| Questions at 300 an hour beside 25 sessions | 0 of 60 | 0 of 30 |
| The same, with a whole read running for a third of the time | 19 of 50 | 55 of 75; 70 without the reads |

The last row is milder than the real one: the simulated links have no losses, and one sender's chunks do not compete with another's at their receiver.

## Design

[scheduling.md](../docs/internals/scheduling.md) has the rules. These are the options behind them.

| Question | Option | Result |
|---|---|---|
| Whose clock? | Each node adds the remaining time to its own | Message delays order two simultaneous reads differently on two nodes, and both then end when the second would. Not built |
| | The Lamport clock of admissions, advancing with time | It synchronises only while requests run. A jump just after a long read's admission puts all later questions behind that read. Not built |
| | **A monotonic clock that heartbeats move forward** | One number for each job on all nodes. A wrong clock degrades to the order of admission |
| Earliest due time first, for steps too? | Literally | A stream is always due within 1.6 s, so it would always precede a question with 4 s. And a step that runs whole at its due time stalls every later slice, once for each node on the path. Not built |
| | **The share with which the step ends when it is due** | The threads are divided as before |
| A late long read? | It stays first | It has tens of seconds left, and all questions are refused meanwhile. So it yields once its deadline has passed |
| A deadline below the default? | It passes admitted questions | Heartbeats have one backlog, so its prediction would be wrong, and a small deadline would be a way to jump the queue. Not built |
| The flex pause? | Delete it | [Priorities alone had failed](bulk-work.md). It became the rule for all work that can wait, by the job's exact priority: with a threshold, a 0.3.1 node's class bits would have paused the very request that caused the pause |

The work classes remain on the wire, because 0.3.1 nodes order by them, and they still say who waits: that decides standbys, span files and refusals. Three of the six no longer have an order among themselves.

## What went wrong on the way

- **Long reads were hedged.** The first version doubled their time, to a median of 44 s: the gateway took a pause for a slow link, and re-split the read up to twice. Its expected schedule now restarts when the queue ends, which gave 29.5 s.
- **A flex answer counted as a stream** for 250 ms after its admission, so the next flex read was planned for 7% of an idle node, and half of it went to the node that really streamed.
- **A re-split had counted the replaced job's own transfers as backlog**, which favoured keeping its tasks. In `hedge.scenario` it now restarts: 7.87 s instead of 8.27 s.
- One of 300 seeds found [two requests that waited for each other](bugs/two-claims-of-one-key.md).

## The overload rule

In the simulator, 25 sessions decode at 2.6 tokens/s, so they are always overdue. Five questions arrive 6 s apart, then one whole read, then a question of 1,000 tokens every second.
One run each. The last two columns cover the final minute, and the rates are of the slowest session.

| Rule | Five questions on time | The read; tokens/s meanwhile | Overload: on time | Tokens/s |
|---|---|---|---|---|
| No prefill is urgent, unless it would be late | 0 | 28.7 s; 1.36 | 23 | 1.65 |
| A gap of 0.8 s instead of 1.6 | 0 | 28.8 s; 1.36 | 26 | 1.52 |
| Streams always yield down to their gap | 5 | 28.1 s; 1.40 | 37, and one refused at its deadline | 0.78 |
| **They yield for 20 s, and then for half of the time** | 5 | 28.1 s; 1.40 | 29 | 1.28 |
| The same, with a third beside an ordinary prefill instead of half | 5 | 22.2 s; 1.12 | 33 | 1.00 |
| The same, with two thirds | 5 | 38.1 s; 1.80 | 24 | 1.52 |

The first two lock questions out, and the third leaves the streams under a third of their rate. The last three are points on one trade-off, and half is its middle.

## Results in the simulator

| | Before | After |
|---|---|---|
| Questions at 300 an hour beside 25 sessions | 0 of 30 | 27 of 30 |
| The slowest of those sessions; their longest gap | 2.59 tokens/s; 0.48 s | 2.23; 1.62 s |
| Questions beside reads; 70 are on time without them | 55 of 75 | 70 of 75 |
| Those reads: median, worst | 19.0, 24.3 s | 29.5, 57.6 s |
| Ten flex contracts beside questions with answers of 200 tokens | All after 260 s | **7 after 376 s** |

The last row is the price of the streams' 85%. A flex read gets 7% of a node on which a stream has started since, and its other nodes wait for that one.
400 seeds pass with two new checks: no stream misses its gap, and no background prefill runs ahead of an awaited one.

## Six machines

The question was whether real threads and links keep the gap while questions meet 4 s. One host cannot tell, since its nodes share their memory bandwidth.

Six virtual AMD EPYC machines of 8 cores with AVX-512 VNNI, 2.3 to 3.3 TOP/s each (17.0 in all) and 61 to 82 GB/s, with the `office` links through tunnels that use those cores.
The 8B shape with random weights, so without speculation, and `tools/time_mixed_load.py`. **Each figure is one run.** "Before" has the code of 0.3.1's scheduler and kernels. "After" also has a faster span decoder
and, beside reads, later admission changes. The sessions share one contract, which leaves memory for decoded contexts, so they are faster than 25 different ones.
All phases have the same arrivals, of which "before" got only the first nine. Those nine include one pair within 2.1 s; the 25 include five gaps of at most 1.4 s. Under load, questions read 8% of their contract.

| | Before | After | Target |
|---|---|---|---|
| Questions on time, alone | | 23 of 25 | |
| Beside 25 sessions | 1 of 9; 7 admitted and then refused | **20 of 25**; 1 | 90% |
| Those sessions, alone; beside the questions; their longest gap | 3.85; 3.38 tokens/s; 1.22 s | 4.15; 3.41; 1.42 s | 2 s |
| Beside one whole read after another | 4 of 9 | **20 of 25**; 1 admitted and then refused | 95% |
| Those reads: median, worst | 20.6, 22.9 s | 27.9, 38.8 s | |
| A whole read beside the sessions; their rate | | 27.6 s; 2.44 tokens/s | |
| A stream beside flex reads, of its idle rate; those reads | 46%; 17.8 s | **91%**; 19.0 s | 85% |
| A stream that is a minute ahead of its reader, beside whole reads; those reads | 3.34 tokens/s; 17.5 s | 2.87; 18.7 s | |
| Questions within 15% of their prediction, beside sessions; beside reads | 0 of 1; 3 of 4 | 17 of 20; 18 of 21 | All |
| Reads beside questions, over their prediction | 1.27 | **1.63** | 1.15 |

Where a question's time goes, as medians in seconds. The limit is the linear layers of its tokens at the sum of the peaks.

| | Idle, after | Beside sessions, before | After | Beside reads, before | After |
|---|---|---|---|---|---|
| Tokens; **the limit** | 1,455; 1.33 | 980; 0.90 | 980; 0.90 | 980; 0.90 | 980; 0.90 |
| **First token**; the slowest | 2.59; 2.91 | 3.86, of one | 2.61; 3.73 | 3.14; 3.56 | 2.36; 4.08 |
| Selection and planning | 0.50 | 0.55 | 0.63 | 0.67 | 0.60 |
| Prefill: half of the machines; the last | 1.92; 1.99 | 2.92; 3.20 | 1.69; 1.79 | 2.05; 2.23 | 1.57; 1.68 |
| A task computes; waits for chunks, decode or other tasks | 1.72; 0.11 | 1.11; 1.62 | 1.23; 0.39 | 1.69; 0.39 | 1.24; 0.22 |

Links and disks were not sampled. Three processes on one host, of which one or two ran the old code, answered all 12 questions and 13 reads on time in both mixes.

## What stands in the way

- **The questions' own time.** Each occupies every machine for 1.7 s after 0.6 s of selection. The four refusals beside the sessions were a second question within 0.9 s, or a third within 2.4 s. Two are refused on the idle cluster too. The other two need a faster prefill or cheaper steps.
- **A false hedge.** The admitted question that was refused beside the sessions had been re-split after 1.85 s, just after two others had arrived. Their selections pause the executors, which probably made it look late.
- **Long reads are predicted too short.** The planner expects the questions that will pass a read, but not their answers, each of which takes up to half of one of its nodes. One read was re-split for that, and took 34 s.
  Forbidding that hedge while the node's own compute is fast gave 29.8 s against 29.5 in the simulator, and 28.4 against 25.0 with long answers, so it was dropped.
- **The planner does not know a stream's lead.** It gives a node with a stream half a slice, and a stream that is ahead then yields for nothing. Heartbeats should carry the lead.
- **Flex reads cannot leave a node** on which a stream has started.
- Drafting during time slices was not timed with real weights.
