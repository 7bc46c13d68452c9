# A refused background request still ran

**Found by** the storage tester, in the code. With the other replica paused, the request got 503, and was generated after that returned.

**Cause.** The gateway only closed the record, and replicas continue every unfinished background record.

**Fix.** The gateway cancels it. With an `Idempotency-Key`, a repeat can already have received the ID on another node, so that request is not refused as busy once its record is being written. It waits for the commit.

**Cost.** Its reply can be later than its deadline. If it ends with `unavailable` after 15 more seconds, it can still run, and a repeat returns it.

**Test.** `test_request_that_is_refused_during_its_first_commit_does_not_run`.
