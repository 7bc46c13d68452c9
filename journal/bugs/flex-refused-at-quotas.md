# A flex request got `busy` at a node's quotas

**Found by** a check of the manual, which says that flex work waits.

**Cause.** The quotas for large bodies, conversions and log probabilities waited 2 s for every request.

**Fix.** A flex request waits at the last two until its deadline. Only its body tells the tier, so a generating request that exceeds the body quota is read under a second one, of four bodies,
and then refused unless it is flex. Waiting flex requests hold their bodies under a quota of their own and run two conversions at most, so they cannot exclude other requests.

**Cost.** An ordinary request uploads its body before that refusal. Waiting flex bodies take up to 128 MiB more, beyond which flex requests with files get 429 `flex_queue_full`.

**Tests.** `tests/api/test_flex_quotas.py`.
