# The lookup of a key delayed the refusal past the deadline

**Found by** the tester of the access repairs. With two of six nodes paused, a scan with an `Idempotency-Key` and a deadline of 1 s got its 503 after 2.1 s.

**Cause.** Half a second before the deadline, the router looks for the key's record, because a repeat has no deadline. It awaited that lookup without a timeout.

**Fix.** The lookup races the deadline.

**Cost.** A repeat whose record cannot be read in that half second gets 503 `busy` instead of a late answer.

**Test.** `test_refusal_does_not_wait_for_the_lookup_of_its_key`.
