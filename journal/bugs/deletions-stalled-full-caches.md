# Deletions stalled nodes with a full cache

**Found by** a fault run on six machines, whose [final audit](../stalls.md#left-open) stalled two nodes for 1.4 and 2.8 s. A minute later, idle nodes stalled for up to 1.5 s.

**Cause.** Each deletion tested every cached span and file against the catalog, and then ran an eviction pass. An answer has a span for each 64 tokens, so with 13,000 spans a deletion took 35 ms of the
event loop, and 80 of them take 2.8 s. The earlier test deleted only five records. Each tick also summed all spans. The idle trim released all free pages under the heap's lock.
The run itself was not profiled, so these causes are inferred from their times.

**Fix.** Spans and files are indexed by owner, so a deletion tests each response once. The sum is kept as spans change. The idle trim first releases pages without the lock.

| Two nodes with 800 answers of 1,024 tokens, one run each | 0.2.4 | Now |
|---|---|---|
| The event loop's CPU time for 200 deletions | 6.8 and 7.1 s | 0.9 and 2.8 s |
| The slowest other request meanwhile | 394 ms | 109 ms |
| The idle event loop's share of a core | 23% and 25% | 5% and 6% |

In a synthetic heap of 4 GB, the idle trim blocked another thread's allocation for 470 to 784 ms, and now for 8 to 13 ms.

**Still linear in the spans** are the eviction pass, five times a second, and the scheduler's search for a cached prompt.

**Test.** `SpanCacheTest.ErasesAnOwnerWithoutVisitingTheSpansOfOthers`.
