# Idle nodes kept the attention buffers of their largest decode step

**Found by** an hour of faults, after which idle nodes had 102 to 187 MB more allocated. The review traced it, and reached 232 to 387 MiB with 48 sessions of 24,000 tokens.

**Cause.** `FoldInParallel` kept a buffer with room for every block of every session of a step. It only grew, and each thread that had run a step had one.

**Fix.** A step folds its blocks in batches of 16 MiB, which changes no bit, and the process keeps one such buffer. The other thread-local buffers are sized by one tile of rows.
The checker's limit for an idle node, which had been raised to 128 MiB after a failing run, is 64 MiB again.

**Cost.** One more parallel loop in each layer for every eight sessions of 12,000 tokens with the 8B model. Its time was not measured.

**Test.** `AttentionTest.LargeDecodeStepChangesNoBitAndKeepsOneBoundedBuffer`.
