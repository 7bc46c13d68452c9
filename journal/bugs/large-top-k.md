# A large `top_k` was accepted and never answered

Three testers sent `top_k: 2147483647`, a common way to say "no limit". The request got 503 at its deadline on an idle cluster, and a flex request no reply.

## Causes and fixes

Every node drops a message with a 32-bit value above 2²⁴. A `top_k` above the largest vocabulary, from a request or from the model's defaults,
now becomes 0, which samples the same tokens. The request's other integers are bounded by the context limit.

The gateway also sent a dropped assignment again without end. It now fails the job.

## Tests

`test_large_top_k_is_no_limit` in `tests/api/test_request_parameters.py`, and `GenerationTest.FailsIfEveryNodeDropsTheAssignment`.
