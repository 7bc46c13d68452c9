# The index of spans was outside the memory budget

**Found by** a 30-minute `scripts/faults run` with the default retention period. Three idle nodes had 72 to 107 MB more allocated than before, apart from their spans, which the checker reports as a leak.

**Cause.** A heap profile showed no leak, but about 6 KB of keys, owners and plan for each cached span and each span file. Every 64 tokens of an answer are a span, so with a small model that is 5% of the cache, and as much of the files.
An earlier run with a retention period of minutes had too few files to show it.

**Fix.** The cache counts those entries in its size and its limit.

**Cost.** A slightly smaller cache. The scheduler's directory, at about 1 KB for each span of each node, is still outside the budget.

**Test.** `SpanCacheTest.CountsTheIndexOfSpansAndFilesTowardsItsLimit`.
