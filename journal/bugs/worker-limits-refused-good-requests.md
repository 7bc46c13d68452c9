# Workers made good requests fail with 413

**Found by** the workers tester, and by a reader of [an earlier entry](absent-worker-gave-413.md).

| Failure | Cause | Fix |
|---|---|---|
| A restricted person's request without `max_tokens`, while a worker is attached | The default limit, `max_model_len` and a review's sections counted the workers' memory | They count workers only for a person who may use them |
| A prompt that needs a sleeping worker, after a restart | No node stores workers | For its first five minutes, a scheduler assumes an absent worker if a valid enrolment predates its start |
| The same, after a brief attachment | The scheduler sampled its view every 200 ms. Its test had been given a retry loop for that | It notes a new worker at every tick, and the test has its first form again |

**Rejected.** Storing each worker's budget in the registry: every attachment would be a catalog change.

**Cost.** In those five minutes, a prompt that fits nowhere gets 503 instead of 413.

**Tests.** `tests/workers/test_worker_limits.py`, `SchedulerTest.RemembersAWorkerThatWasAttachedForOneTick` and `test_prompt_that_needs_an_absent_worker_can_be_retried`.
The survey's test in `test_zones.py` has its first form again too, without restarts and with its bound on the rate. It passed 11 of 11 runs at a host load of over 60, with no change to the survey.
