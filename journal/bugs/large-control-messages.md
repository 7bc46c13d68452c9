# Large headers and catalog pages delayed tokens

**Found by** reading the code, after lists had moved to the repair lane. A test then showed messages of 1 to 3 MB on the control lane, each 0.4 to 1.2 s at 20 Mbit/s.

**Cause.** The sender's purpose selected the lane, not the message's size. A new record's header, a changed setting and a page of the catalog are usually small, and have no small limit.
Each worker also got the header's `api_metadata`, which it never reads.

**Fix.** Any replication message over 64 KiB takes the repair lane, except those of a catalog change. Only writes depend on their order, so a writer changes a replica's lane only while no write is pending. Assignments omit `api_metadata`.

**Undone.** With a change on the repair lane too, `test_expiry_does_not_overwrite_a_change_that_crosses_a_slow_link` got 503. Catalog exchanges overtook the change and fetched its 500 KB again from every
peer, and each retry added a copy: up to 32 MB for a node on a 6 Mbit/s link. A longer retry period only prolonged that. On the control lane, 15 of 15 such changes succeeded, in 2 to 8 s. An acceptance no longer
returns the decision either. [A later change](prompts-and-settings-delay-tokens.md) moved settings and prompts without that.

**Cost.** The tokens after a large header wait for its acknowledgement, and the header can wait behind a repair.

**Tests.** `LargeHeaderAvoidsTheControlLaneAndPrecedesItsTokens` and `LargeCatalogPagesAvoidTheControlLane` in `LoadIsolationTest`.
