# Two limits of 0.2.1 refused requests that 0.2.0 served

**Found by** comparing the changelog of 0.2.1 with the manual of 0.2.0.

| Refusal | Decision |
|---|---|
| A token limit that allows over 350,000 log probabilities | Needless for a generous `max_tokens` and a short answer. The limit is now lowered, with a warning, so only an answer that reaches it changes: it ends with `length` |
| A retry that states a default | Needless. A record stores a second fingerprint without constant defaults and sampling parameters, and the resolved sampling settings are compared. The first fingerprint stays, for records of 0.2.1 and for a retry after a change of the model's defaults |
| A schema that needs over 96 MiB to compile | Kept. Each node compiles it outside its memory budget, and [larger ones aborted nodes](schema-resource-bounds.md) |
| `n` above 1 in the Python client | Kept. The client of 0.2.0 had no way to return a second choice |

**Cost.** About 90 bytes in a record with a key.

**Tests.** `test_log_probabilities_lower_the_token_limit` and `test_retry_may_state_defaults`.

## Further defaults got 422

The core tester found that a retry which added `reasoning_effort: "none"`, `add_generation_prompt: true` or `best_of: 1` got 422, because the list of defaults was incomplete.
The second fingerprint now omits those and the other parameters that accept only neutral values, and whether the answer continues the last message is compared directly. The earlier fingerprint is still computed for stored records.
A retry cannot omit such a parameter if an earlier release stored it. Test: `test_retry_may_state_or_omit_each_neutral_parameter`.
