# A record that lost its Idempotency-Key stayed

**Found by** the tester of [the key decision](key-decided-by-a-majority.md). A gateway was cut off while it stored a record, and the client repeated its request elsewhere. The first record was then repaired to three copies and
listed beside the delivered one, with its prompt, also after the client had deleted its response. Under partitions, pauses and kills, 38 of 1,051 keys had two records. Release 0.2.1 has it too.

**Cause.** Only the record's gateway deleted a losing record, and only if its client was still waiting when the decision ended.

**Failed fix.** Holders completed the decision of a copy that was still undecided after 15 s, and deleted it if it had lost. That left 0 of 841 keys with two records. But the tester of that fix listed and resumed
losing records within the 15 s: 4 and 3 of 30 were delivered whole and then gave 404. Losing delivered tokens is worse than a second record, so the fix was undone.

**Second failed fix.** A record that a majority had not accepted was hidden, and after 15 s rejected and deleted. That deleted delivered records after [a join](delivered-record-deleted-after-join.md),
[a second restore](delivered-record-deleted-after-second-restore.md) and [lost votes](delivered-record-deleted-after-lost-votes.md).

**Fix.** Reads, resumes, cancellations and lists of an undecided record read the votes first, and do not find it if the key is decided for another record. If the key is undecided, a read decides it before it delivers anything.
After 15 s a holder does the same, and deletes a losing record once every store has replied. Only records of this release have the flag that allows any of it, and a later restore or recovery voids it.

**Cost.** A list that meets a record during its decision takes one more synced round trip.
**Limit.** Deleting a response frees its key. So an attempt becomes the key's next response if the first is deleted before the attempt is, as a delayed request would.

Rejected: continuing the decision on the gateway after its client has left, which does not survive a crash; deleting every other record when a store learns a decision, which can be that of a response that was since
deleted; and deleting only records of one token, because a holder can have missed later ones.

**Tests.** The `LosingRecord*`, `DeliveredRecordIsKept*` and `RecordWithoutARetry*` tests of `KeyDecisionTest`.
