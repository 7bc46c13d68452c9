# Cached contexts and embeddings outlasted a deletion or a purge

**Found by** the API tester (a closed `store: false` stream; a prefill that ran on after its person's purge) and the review (SIGTERM to the
gateway of a `store: false` request; embeddings on the node that had served the prefill).

**Cause.** A node erased only what it could connect to the deleted response ID, and told the others once, by a broadcast that an absent node missed.
An expiry left no marker. Embeddings were erased only on a node that had served that response. Nothing stopped a prefill without a client.

**Fix.** A deletion adds a context erasure to the catalog, with the record's person, scope and document keys. So does any replica that expires a
`store: false` record. Every node erases spans, files and embeddings when it learns that entry, however late. A purge ends the person's
requests that have no record yet, and `/v1/prefill` checks its key while it runs.

A deletion marker at the expiry would have been wrong: a stale copy can expire while its stream continues. Keeping the document keys in the
marker would have kept hashes of a deleted text for two retention periods.

**Cost.** One catalog entry of about 500 bytes for two hours after each deletion and each `store: false` request. Each of them now erases
the embeddings of the person or group on all nodes, where it did so on one.

**Test.** `tests/records/test_context_erasure.py`.
