# A request waited behind stalled uploads

**Found by** the developer of the body quotas. A person whose uploads had stalled got no reply to a further request, where 503 `busy` is promised.

**Cause.** Only a body tells a request's tier, so one beyond the quota is read under a permit: one for each person, and four in all. Every tier waited for it for up to 24 hours, and each stalled upload held it for 60 s.

**Fix.** A request stops waiting once the permits that it could get belong to uploads that received under 16 KiB in 3 s. Its body is then read and discarded in parts, and searched for the tier, which chooses between 503 and 429.

A timeout of 2 s for the permit would refuse a batch of flex requests on a slow link. Closing the stalled connection would pass the permit to the next stalled one.

**Cost.** A flex request beyond the quota gets 429 `flex_queue_full` behind a stalled upload, instead of waiting. An ordinary one still waits behind uploads that make progress.

**Test.** `test_request_beyond_the_quota_is_refused_behind_stalled_uploads`.
