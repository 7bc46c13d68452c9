# A record that lost its Idempotency-Key stayed

**Found by** the tester of [the key decision](key-decided-by-a-majority.md). A gateway was cut off while it stored a record, and the client repeated its request elsewhere. The first record was then repaired to three copies and
listed beside the delivered one, with its prompt, also after the client had deleted its response. Under partitions, pauses and kills, 38 of 1,051 keys had two records. Release 0.2.1 has it too.

**Cause.** Only the record's gateway deleted a losing record, and only if its client was still waiting when the decision ended.

**Fix.** The holder of a copy that is still undecided after the decision's timeout of 15 s looks its key up, which completes the decision, and deletes the record if it has lost. Only records with `requires_decision`
are considered, because earlier releases could deliver two records with one key. A record that any store knows as decided is kept.

Rejected: continuing the decision on the gateway after its client has left, which does not survive a crash; and deleting every other record when a store learns a decision, which can be that of a response that was since deleted.

**Cost.** A losing record is listed for about 15 s. If the key's response is deleted before the other record is resolved, that one stays, like the record of any abandoned request.

**Tests.** `LosingRecordIsDeletedAfterItsGatewayCrashedOrLostItsClient`, `HoldersThatMissedTheDecisionKeepTheDeliveredRecord` and `RecordsThatRequireNoDecisionAreKept` in `KeyDecisionTest`.
