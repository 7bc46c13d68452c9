# A faulty worker escaped its audits

**Found by** the workers tester: with `store: false`, a faulty worker was not excluded after 12 jobs. The manual admitted that a busy parent audits nothing, and that recoveries and moves are not sampled.

**Cause.** The end of an unstored record erased the sample, its inputs and the running repetition. A repetition was flex work, which every prefill pauses, and was dropped after 30 s.

**Fix.** A repetition has a response ID and an owner of its own. For an unstored request it starts with the job, which secures the inputs, and results are compared whichever side is first. After 2 s without a layer it is promoted to the job's work class.
A selected job whose audit has no outcome makes the next one selected. Jobs with known tokens are sampled too.

**Rejected.** A synthetic prompt, which tests neither the real sizes nor the real plan. Holding the answer until the audit ends, which doubles its time.

**What failed.** With only another response ID, the repetition replaced the real response as the owner of the parent's spans. Its clean-up then erased the inputs of the next audit, and `WorkerWithWrongResultsIsExcludedAndItsSpansAreErased` failed.
The first Python test forced the job onto the worker with a small budget on the storage nodes, which then could not repeat it.

**Cost.** A parent keeps a sampled unstored prompt in memory until the audit ends, at most 60 s after the job. Promoted audits take up to a quarter of a busy parent's time.

**Limit.** A job that does not fit in the parent's free memory is not audited; [a synthetic one is](large-jobs-escaped-their-audits.md).

**Tests.** `WorkerNodeTest.FirstJobIsAuditedAlthoughItsUnstoredRecordIsDeletedAtOnce` and `ParentThatRunsNoFlexWorkAudits`.
