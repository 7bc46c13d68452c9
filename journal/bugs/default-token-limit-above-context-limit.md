# The default token limit still refused a fitting prompt above `max_model_len`

**Found by** the tester of [the first fix](default-token-limit-exceeds-memory.md). With one node off, a request without a token limit got a final 413, and with a limit of 100 an answer or a 503.

**Cause.** The gateway reduced the default only to what `max_model_len` leaves. That value falls with each absent node, and ignores compression, so it can leave nothing for a prompt that fits.

**Fix.** The gateway then tries 1,024, 256 and 64 tokens. The scheduler answers 503 if one of them fits the healthy cluster only.

**Cost.** Three more planning rounds before the 413 of a prompt that is too large.

**Test.** `test_default_token_limit_admits_a_fitting_prompt_above_the_published_limit`.
