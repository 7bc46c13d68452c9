# An abandoned `store: false` request kept its context

**Found by** the storage tester, in the code. Its spans and embeddings stayed for an hour.

**Cause.** Only the deletion or expiry of its record erased them, and a record starts with the first token.

**Fix.** Each node removes such an owner 20 s after it last had a job of that response or saw it active in a gateway's summary. That needs no message at the end, so it covers a
gateway's crash. The gateway erases the embeddings of the request's scope 20 s after it failed. Erasing at once was rejected, because the retry of a refusal needs both.

**Cost.** A retry after over 20 s starts again. A node that is cut off for that long drops its spans of a running `store: false` answer once they are unused.

**Test.** `test_abandoned_unstored_request_keeps_no_context_or_embeddings`.
