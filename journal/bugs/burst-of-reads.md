# A burst of reads stalled the node

**Found by** the API tester's script, which still failed after [the first fix](large-record-reads.md). During 200 concurrent reads of one record with log probabilities, another
person's one-token request took seconds or got 503.

**Cause.** Reads took turns only for their later parts. All 200 lookups started at once, and each of three holders answered each with 16 KiB, or about 1,500 nested messages. Those 600
reads stood before any commit in the stores' queues, and their replies before any other input in the event loop, which validates each by reflection. The waiting reads also kept them in memory.
Cancellations and deletions had no queue at all.

**Fix.** A read takes its turn before its lookup, 16 of one person at a time. Cancellations and deletions have a second such queue, so that they wait for no read.

**Cost.** A person's small read can wait behind 16 of their large ones.

**Test.** `LoadIsolationTest.BurstOfOnePersonStartsABoundedNumberOfLookups`.
