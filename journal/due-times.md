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

## Question for real machines

The simulator's costs were fitted to three figures, and its threads divide perfectly. Do six machines of 8 cores keep the gap of 2 s while questions meet 4 s,
and does a stream keep 85% beside flex reads? One host cannot tell: its nodes share their memory bandwidth and have no 100 Mbit/s link with its CPU cost.
