# The default token limit made a fitting prompt too large

**Found by** the clients' tester. A document 1,200 tokens below `max_model_len` was "Ready" on the page, and its question got 413, as with `ask` and a plain API call.

**Cause.** The default of 4,096 answer tokens was reduced only to the model's own limit, not to the smaller one that the nodes' memory sets.

**Fix.** When the scheduler refuses such a request as too large for the healthy cluster, the gateway asks once more with what the context limit leaves.

**Rejected.** Reducing it before planning would cut short the answers that fit in full with compression.

**Cost.** One more planning round for these requests.

**Test.** `test_default_token_limit_is_what_the_published_limit_leaves`.
