# A window for admissions

## Problem

Of 400 questions on one file in 2 s, five small nodes answered 58, 19 of them late. Of 100, they answered 86. Half of the 400 were admitted and then refused, after a median of 6 s.

My first guess was the planner's backlog. But the simulator, whose predictions come true, was flat: 24, 23 and 23 on time of 25, 100 and 400 cached questions.
A profile of the real nodes had no hot spot. A request costs about 100 ms of CPU time, three quarters of it on the event loops: messages, commits, standby copies and planning.
Its predicted prefill is a few milliseconds. So the scheduler admitted nearly everything, and some of those costs grow with the number of open streams.
The margin for prediction errors does not help: it ignores short requests, and is at most 1.68.

## Options

| Option | Why not |
|---|---|
| A fixed cost for each request in the cost model | It depends on the disks, the node count, the prompt's length and the other open streams |
| A limit in each node's HTTP server | A slow conversion or one person's long prefills would hold its slots, and each node sees only its own part of a burst. Not built |
| Deferring the excess, as for a running prefill | A deferred request is hashed and planned again every 200 ms, which is itself a large part of the load |
| **A window in the scheduler** | Chosen |

## Decision

At most four requests for each node are between their first plan and their first token. Others get no reply yet, and cost no planning; the gateway already repeats an unanswered request, so the protocol is unchanged.
The scheduler plans the oldest when a slot is free. It refuses a waiting request as soon as the measured rate of first tokens shows that its turn would be too late.
Requests with a longer deadline than the default, re-splits and recoveries take no slot. An office's passage requests never fill the window, because the planner refuses the third or fourth.

Before the first tokens there is no rate, so each request in the window counts as half done. Keeping that credit afterwards admitted 6 late requests of 46 in the unit test. It now falls to zero over the first window.

## Results

In the simulator, 240 short requests arrive in 2 s at nodes that are 2.5 times slower than predicted (`burst_of_short_requests.scenario`):

| | On time | Refused only at the deadline | Refused early |
|---|---|---|---|
| Without the window | 65 | 51 | 124 |
| With it | 67 | 0 | 173 |
