# A request waited for passage selection far past its deadline

**Found by** the workers tester. Of 12 contracts at once, 9 were refused after 5 to 10 s with a deadline of 4 s, and none was answered. One request of 500 kB was refused after 8 s on an idle cluster.

**Cause.** Only the gateway had a timer, and a request reached it after its conversion, search and passage selection. The encoder kept working for requests that could no longer be on time, beside the prefill of the one that could.

**Fix.** The router runs the deadline beside every handler that generates, from the request's last byte until the gateway takes over. It sends the refusal itself, because cancelling a handler waits for its running job.
The encoder stops between two layers when its request ends, and keeps the finished sentences, so a retry needs less. A document that has waited a quarter of the deadline for the encoder is not started.
A request that is routed to the whole document stops its early embedding in the same way.

With 16 contracts at once on two nodes of two threads, and a host load of 80, the last reply came after 3.97 s, and one was answered. Before, it came after 6.6 to 9.3 s.

**Rejected.** Finishing the embedding in the background for the retry: that is the work that starved the admitted request. Refusing from a predicted embedding time: the rate depends on the peers that help, and no prediction has it.

**Cost.** In a burst, a request whose document would have been embedded after the first quarter of its deadline is refused. A key's `whole_document_deadline_ms` bounds the wait of all its requests, because their scope is not known before the selection.

**Tests.** `tests/answers/test_preparation_deadline.py`, and `LateRequestEmbedsNothingButUsesCachedEmbeddings`, `StopRequestEndsARunningEmbedding` and `WholeDocumentRequestWaitsForNoEmbedding` of `SelectorTest`.

**What the tester of this fix found.**

| Failure | Fix |
|---|---|
| The repeat of a stored answer got 503 if its file converted slowly | Shortly before the deadline, a request with an `Idempotency-Key` looks for its record, and has no deadline if there is one |
| The timer started in a job of the worker pool, so two comparisons delayed it | The router reads the deadline of a body of up to 128 KiB itself. A larger one still waits |
| With `store: false`, a document that needs over 20 s of embedding was refused for ever, because the first refusal's erasure took its retries' progress | That erasure spares the embeddings that a later request has used |
