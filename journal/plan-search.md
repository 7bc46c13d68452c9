# Plan search: closed-form ranking, then simulation, then local search

## Problem

A plan is a choice of reuse, compression, node subset, order, boundaries and routes. It must be made
in about a millisecond on six nodes, and within 20 ms on 200.

## Design

1. For each task count, rank the nodes and take a few orders.
2. Balance each order by bisecting the finish time. Tokens are assigned from the last position
   backwards, because a longer late task only reduces what earlier nodes compute and receive, so the
   greedy choice is monotone.
3. Route and simulate the best 11 layer by layer.
4. Move blocks between the tasks of the best two, keeping each move that the simulation prefers.

## How good the plans are

The reference is simulated annealing over order and boundaries (10,000 steps) on the same simulation,
so it measures the search and not the model. There were 46 clusters: six with equal processors, 20
office clusters with random rates of 1 to 5 TOP/s, and 20 that also had random backlogs of up to
0.8 s. Prompts had 12,000 tokens and the starting plan's compression. Times are from a busy host.

| Change, in the order tried | Mean time over the annealed optimum | Worst | Planning |
|---|---|---|---|
| Steps 1 to 3, orders by link rate and by start time, four alternative transfer factors | 9.8% | 42% | 0.5 ms |
| Load cost proportional to the backlog, not to the share of busy nodes | 7.3% | 22% | 0.6 ms |
| Transfer factor 1.8 in place of 1.3 (reverted) | 8.2% | 20% | 0.6 ms |
| Order by link rate times compute rate | 6.5% | 22% | 0.7 ms |
| Block moves on the best layout | 3.2% | 19% | 1.3 ms |
| The same without the alternative transfer factors (removed) | 3.0% | 19% | 1.1 ms |
| **Block moves on the best two** | 2.3% | 19% | 1.4 ms |
| On the best four, with twice the budget (not taken) | 2.0% | 12% | 3.3 ms |

With a backlog, part of the gap is intended, because the objective also counts occupied time.

I expected link rate alone to decide the order. The annealer kept putting slow processors first: they
produce few bytes, so a fast machine on a 300 Mbit/s link can sit third and still receive everything.

Stopping after three task counts without improvement, together with a tighter bisection bracket, cut
planning on 200 idle nodes from 2.6 to 1.0 ms with the same plan.

## Latency accumulates along the slices

I first assumed that a chunk has a whole layer of slack. It has only the consumer's attention to its
own rows, so each slice lags the one before by about one chunk's transfer time. The first version
gave each span first to the consumer with the fastest uplink, and charged each chunk the whole layer's
traffic of its link. For the 8B shape on 16 wired nodes it predicted 4.74 s for 3.1 s of compute.
Serving the next task first, and charging a chunk its processor-sharing delay, gave 3.47 s. Those two
changes were made together, and the second only changes the prediction.

## Trading latency for occupied time

The objective adds the occupied operations, weighted by the number of requests that would wait: 0.25,
plus W for each request's worth of backlog. Simulated arrivals (800 a run), 3 TOP/s a node, office
links, requests an hour:

| W | 6 nodes, 99% on time | 6 nodes, overloaded | 32 nodes, 99% on time | 32 nodes, overloaded |
|---|---|---|---|---|
| 0 | 2,146 | 3,800 | 18,821 | 23,400 |
| 0.5 | 2,146 | 3,825 | 19,233 | 24,200 |
| 2 | 2,146 | 3,875 | 19,654 | 23,800 |
| **6** | 2,146 | 3,875 | 20,085 | 24,400 |

The gain is at most 7%, less than I expected. More slices attend to fewer rows, so a wider plan costs
no more operations until the owner's link limits it, and that limit already keeps plans to about eight
nodes.

## Rebuilds run in rounds

When more ranges are missing than there are nodes, giving each node one contiguous share makes every
node wait for the end of its predecessor's first task. The search therefore computes the ranges in
rounds of at most one task a node, and tries several round sizes. This was decided on paper.
