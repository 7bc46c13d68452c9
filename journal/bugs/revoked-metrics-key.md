# A node without a majority accepted a revoked metrics key

**Found by** the developers, who stated it as a limit.

**How it showed.** `/metrics` of a node that had missed a revocation answered 200 to that key, also to a revoked admin key.

**Cause.** The route read the registry without a lease, so that a node that was cut off could still be monitored.

**Fix.** The route checks its key like every other. The 503 names the nodes to switch on, as that of `/health` does.

**Rejected design.** A 200 with one public gauge would keep Prometheus's `up` at 1, and would give a revoked key a success.

**Cost.** A node without a majority has no metrics. Its counters keep counting, and can be read once the majority is back.

**Test.** `test_revoked_metrics_key_is_refused_by_a_node_without_a_majority`.
