# A returning gateway started a second response for a key

**Found by** the tester of the replication fixes, in a history with a flapping link. With a gateway that paused for 3 s during the prefill, 4 of 6 keys got
two responses, and afterwards returned the one that the retry had not received.

**Cause.** The scheduler gives the admission of a suspected gateway to the retry. The first gateway then returned, and created its record on the strength
of a lookup from the request's start. With one plan both responses have one ID, so the bug shows only if the retry gets another plan.

**Fix.** A gateway looks the key up again before it creates the record, if the request is old enough for it to have been suspected.

**Cost.** One round trip to the storage nodes before such a first token: at most 30 ms with one slow node, and up to 1 s just after two are lost.

**Later.** A [renewed claim](key-with-two-schedulers.md) has replaced that lookup, and covers prefills that end together.

**Tests.** `returning_gateway.scenario` and `overlapping_retry.scenario`.
