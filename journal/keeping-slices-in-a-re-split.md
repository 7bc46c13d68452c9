# Keeping slices in a re-split

## Problem

A request in prefill may be delayed by one idle first-token time plus 1 s when a node crashes, about
2.55 s on `office-local`. Detection took 0.85 s, and the second attempt 2.9 s on five loaded nodes. Only 7 of
12 trials met the limit. The first attempt was about 65% complete when it was discarded.

## Options

Delay of the first token in the six `pause` trials, one run each:

| Option | Delay |
|---|---|
| Re-split when the node is unreachable; reuse finished slices (992a7d6) | 1.9 to 2.9 s |
| Re-split at 450 ms of silence; spare standbys replaced at once | 2.5 to 4.0 s |
| Also keep the running slices before the lost node; second spares wait (chosen) | 1.1 to 2.5 s |
| Keep the plan, and share only the lost slice (not built) | Estimated 1.9 to 2.8 s after detection |

The second row's loss came from the copies ([spare-standbys.md](spare-standbys.md)), so the two changes
were not measured separately.

Keeping the plan looked best, because it discards only one slice. But running tasks would have to change
their inputs, and if the lost slice is the last but one, a single node is free to compute it.

## Why running slices can count as cached

The planner has no notion of a partial span, and needs none. The new tasks start at layer 0, and the
kept ones are past the middle, so no new task waits for them. A subscription already sends chunks as they
are produced. The gateway therefore lists the kept tasks' spans in its request, and the scheduler treats them
as it treats a cache hit. The kept tasks' remaining time stays in their nodes' backlog.

A task is kept only if every earlier one is, and no later or failed node relays for it. If a kept task dies,
the new job sees a stalled input and is re-split again.

## The lost scheduler

If the silent node is the scheduler, its successor takes 0.8 s to appear. Any node can plan, so the gateway
asks itself. It has no directory of caches, and in the first version it therefore recomputed a finished slice
of 3,200 tokens. The list of kept spans fixed that too. A request with a cache hit waits for the scheduler.

## Left open

If the gateway is the lost node, the client repeats its request after 1 to 1.25 s, and by then the workers
have dropped the unfinished slices.
