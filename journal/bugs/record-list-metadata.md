# Lists moved every record's whole metadata

**Found by** the storage, API and history testers and the reviewer, independently. With a few thousand records that had tools,
a list returned status 200 without half of them, paused other people's streams for seconds, and reset connections. A follow-up with a
template that prints the date ran the same list. An idle node grew to 683 MiB.

**Cause.** A record's summary held the header's whole `api_metadata`. Summaries were all in memory, were rewritten with every token, and
1,000 of them crossed the control connection for any list, whatever its `limit`.

**Fix.** Only the header has `api_metadata`. The store copies its three listed keys to a row that stays on disk. A list request carries
its `limit`, a reply ends at 64 KiB of metadata and travels on the repair lane, and the merged page ends where the first truncated reply does.
A follow-up asks for its prompt key, of which the index has a hash. Each person has two lists in progress on a node at most.
Without the metadata, 200,000 summaries still took 242 MiB as protobuf messages, so the index keeps them serialized.

With 200,000 records of one person on each of three nodes, a node had 227 MiB, against 74 MiB when empty. Paging returned each record once, in 30 s. With all
traffic sharing one link of 20 Mbit/s it took 136 s, and the longest gap in another person's streams was 0.37 s.

**Cost.** A list reads the disk. An HTTP page ends at 8 MiB, so a program has to follow `has_more`. A first limit of 1 MiB cut pages of the default size short.

**Tests.** `RecordListingTest` (pages, prompt keys), `IndexTakesUnder640BytesForARecord`, and `test_list_moves_only_its_page_between_nodes` in `tests/records/test_record_store.py`.
