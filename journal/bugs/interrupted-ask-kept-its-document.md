# An interrupted `ask` left its document stored without an expiry

**Found by** the reviews tester, with SIGINT during an answer by sections.

**Cause.** `ask` stores a long document in a review, and deleted that only after a success.

**Fix.** One object deletes the review at any end of the command, also at SIGINT, SIGTERM and SIGHUP. If that fails, the message names the review.

**After SIGKILL or a power loss** the review expires with the retention period, as the record of an ordinary `ask` does. Its ID marks it, because a node of 0.3.0 would refuse a parameter. Each node lists every person's files every 6 hours. An index in the registry was rejected, since a restore and a merge would have to carry it, and a watchdog process, since it dies with the machine. The leftover reviews of 0.3.0's `ask` cannot be told from others, and stay.

**What the tester of the expiry found.** One node's clock jump deleted the review of every running `ask`. Files have no cluster time, so a node now also waits until it has seen no new result for an hour of its monotonic clock, or a quarter of a shorter retention period. A step that outlasted a period of a minute also lost its review, so a run renews it with an empty result file.

**Tests.** `test_interrupted_ask_deletes_its_review` and `test_review_of_a_killed_ask_expires_with_the_retention_period`.
