# A worker whose jobs exceeded its parent's memory was never audited

**Found by** the author of [the earlier fix](workers-escaped-their-audits.md). A worker with more memory than the storage nodes can get only such jobs.

**Cause.** An audit repeats the whole job on the parent.

**Fix.** If a sampled job cannot be repeated, the parent sends the worker a job of its own and audits that: up to 256 random tokens with the same compression, and eight answer tokens.
It does so at once if the job needs over twice its budget, and otherwise when the repetition has timed out.

**Rejected.** A prefix of the real prompt, which a deletion would have to reach. Giving a worker only jobs that its parent can repeat, which would end the lending of memory.

**Limit.** An error that only a long prompt shows is not found by this job.

**Cost.** One short job on both machines for each audit without an outcome.

**Test.** `WorkerNodeTest.WorkerWhoseJobsExceedItsParentsMemoryIsAudited`. On real processes, `test_people_use_the_library_reviews_and_a_worker_at_once` waits for such an audit.
