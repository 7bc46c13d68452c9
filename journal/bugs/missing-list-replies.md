# A missing reply counted as an empty one

**Found by** the history and storage testers. Just after a 2 s pause, a node listed half of a person's records with status 200, and
answered a repeated `Idempotency-Key` a second time. A deletion during a list ended it early.

**Cause.** `Broadcast::Poll` reports that every *reachable* node has replied, and a node that resumes reaches none for a few heartbeats.
`RecordListing` took that, or a timeout, for a complete result. It derived `is_truncated` from the count after removing deleted records.
The other callers count their replies: `RecordLookup` and `QuorumRound` need quorums, and the announcement of a cancellation uses none.

**Fix.** A listing is complete with all restored stores but one. Otherwise it needs a majority and every node that is up, or fails with
503, and a list then has `is_complete: false` and `missing_nodes`. Each reply names the nodes that its sender reaches, and says itself
whether it is truncated. Requiring all but one node for a key was rejected: four of six machines must serve.

**Cost.** For 1 s after two nodes become unreachable, lists and requests with a new key wait. A node that cannot reach two nodes that its peers
reach answers them with 503.

**Tests.** `RecordListingTest`, and `test_list_says_whether_absent_nodes_can_hide_records` in `tests/records/test_record_store.py`.
