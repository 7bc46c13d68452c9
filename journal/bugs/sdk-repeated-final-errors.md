# OpenAI's SDK repeated a request that could still run

**How it showed.** After the 503 for a [background request that can still run](background-request-runs-after-503.md), the SDK sent it again without an `Idempotency-Key`, so it could run twice. It also sent each 409 three times.

**Cause.** The SDK repeats every 409 and 5xx unless the reply has `x-should-retry: false`. The project's own client repeated every `unavailable`.

**Fix.** Those replies have the header, and the project's client obeys it. `vocabulary_missing` and a background request with a key stay repeatable.
The gateway still cannot know whether the request runs. That is now a stated limit, and `test_background_request_that_runs_after_a_503_forbids_a_retry` replaces its expected failure.

**Tests.** `test_request_that_is_refused_during_its_first_commit_does_not_run`, `test_reply_that_forbids_a_retry_is_not_repeated` and `test_rotation_of_a_revoked_key_requires_the_expected_count`.
