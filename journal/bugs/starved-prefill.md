# Other requests delayed `/v1/prefill` without limit

**Found by** a review of the manual, which stated it.

**Cause.** A prefill runs behind all other work. It had a deadline of 10 minutes, which did not apply once it was admitted.

**Fix.** [The refusal at the deadline](late-instead-of-refused.md) covers it: it gets 503, and a question can still be sent at any time.

**Test.** The scenario `starved_prefill`, which times out with 0.2.0.
