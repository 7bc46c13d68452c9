# The test of a 0.3.0 parent's worker was rarely split

**Found by** the release's checks: it failed 3 of 6 runs on an idle host, with 1 and 0 of 40 requests split.

**Cause.** No split request failed: over 400 on a busy host had no stalled chunk. With `random:tiny`, and storage nodes that can hold only a third of the prompt, a split saves about 10 ms, and the planner charges 4 ms a task.
Given the test's cluster, the planner chose three tasks up to 450 billion operations a second and one at 700, or from 300 with a link of 1 Gbit/s. It also chose one while a report still had the previous request's memory.
On a busy host, the worker's low priority instead made up to half of the requests miss the test's deadline of 10 s, and the test counted every refusal as "not split". The idle host's failure was not reproduced on processes.

**Fix.** The test's model has 32 times the feed-forward size, which the planner splits at all those rates on such links. The test waits for measured links and free memory, and fails on any reply but an answer or a refusal for capacity.

**Test.** `test_private_question_is_split_with_a_worker_of_an_earlier_parent`.
