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

The reported load on five real `random:tiny` nodes, which shared three busy CPUs with the client. Times are the client's, and each cell lists the runs. The builds alternated in pairs of runs.

| 400 questions on one file in 2 s | On time | Answered late | Median refusal |
|---|---|---|---|
| Before | 53, 123, 137, 67, 116 | 169, 112, 91, 45, 109 | 5.1 to 6.8 s |
| The window alone | 148, 164, 113 | 51, 60, 69 | 1.6 to 3.7 s |
| With the two changes below | 144, 147 | 54, 45 | 3.4 to 3.8 s |

Every build answered 100 of 100 on time there. With the nodes on two of those CPUs, the count on time fell from 100 of 100 to 6 and 4 of 400 before, and from 84 to 36 and 66 with the window alone.

- **The window first refused 13 and 48 of 100 needlessly** on two CPUs. Its requests were waiting for the file's one prefill, and it took that time for a low rate. A deferral now restarts the measurement.
- A request's deadline started only after its key had been checked, which is a call of the overloaded event loop. It now includes that time.
- Refusing a request whose two key checks each took an eighth of its deadline caught 2 or 3 of the 400. It was dropped.

## What remains

On overloaded CPUs, answers still reach the client late, although the gateway measured under 4 s, and refusals are not immediate. The event loops stay saturated: they prepare all 400 requests before the scheduler sees them,
and a slot is free before its stream and its standby's copy have ended. `OpenRecords::Poll` visits every open record after each message, and took 16% of all CPU time. That is the next thing to remove.
