# Admitted requests were late instead of refused

**Found by** an hour of faults, with 13 late requests of 118. The history tester repeated it with a crash at 70% of a prefill (up to 1.74 times the deadline), and
with one broken link between the gateway and a worker (2.9 times).

**Cause.** The gateway refused only a request that was projected to be a quarter late, and never one that had lost a node. The scheduler also
planned on nodes that only the gateway could not reach, which counted as such a loss.

**Fix.** The gateway refuses by the clock, with no projection: 50 ms before the deadline without a token, and at the deadline if that token is not committed. The
prefill continues without its client. A plan request names the nodes that its gateway cannot reach.

The first attempt sent the projected remaining time as `Retry-After`, and let the retry wait only if that projection met its deadline. After a re-split
the projection was 3 s too long, so the retry was refused too. A retry now waits for a refused prefill for as long as its own deadline allows.

**Cost.** A client that does not retry gets 503 where it got a late answer. In the scenario below, the retry has its first token 0.4 s later than
the late answer had it. A refusal during the commit leaves an unfinished record, as a client's disconnection at that moment does.

**Tests.** The scenario `crash_past_deadline`, and `AdmissionTest.PlansOnNoNodeThatOnlyTheGatewayCannotReach`. The scenarios `late_resplit` and `slowdown` no longer
expect the release of the refused job.
