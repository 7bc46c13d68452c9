# A prompt got 413 while its worker was asleep

**Found by** the workers' tests. A prompt that fitted only a worker's memory got a final 413 as soon as that worker left. For an [absent storage node](absent-machine-after-restart.md) it gets 503.

**Fix.** A scheduler remembers each worker for five minutes, and marks a refusal that one of them would avoid. The gateway first lowers a default token limit, so that no request waits for a laptop
needlessly. It then replies 503, unless the person is restricted.

**Limit.** Workers are not stored, so a scheduler that has just restarted knows only those that have attached since. [It now assumes others](worker-limits-refused-good-requests.md).

**Test.** `test_prompt_that_needs_an_absent_worker_can_be_retried`.
