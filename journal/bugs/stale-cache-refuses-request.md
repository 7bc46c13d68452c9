# A request was refused as busy because its input was no longer cached

**Found by** a run with load and faults, in one request of 8,000. The path was found in the code, and a test gives the same message. 1,000 simulator seeds did not reach it.

**Cause.** The scheduler's directory of spans lags behind an eviction, an erasure or a restart, and is not updated while the workers report to another scheduler. A worker that lacked a reused span refused
the job, and the gateway took that for a lack of capacity: it excluded the node, and gave up after three refusals. A context is on an owner and its standbys, and an erasure removes it from all at once, so three
refusals took milliseconds. In a cluster of two, no node was left. [The earlier fix](orphan-behind-record.md) covered only responses that had started.

**Fix.** The refusal says that an input is missing. The next plan ignores that node's cache, may use its CPU, and recomputes what no other node has. Such a refusal counts toward the limit of three only if the
same node repeats it. The refused proposals no longer count as reservations against their own request.

**Cost.** One more round of planning for each such node. A recomputation that cannot meet the deadline is refused like any uncached prompt.

**Tests.** `StaleCacheTest`. The simulator reports a busy refusal with this cause.
