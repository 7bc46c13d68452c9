# A record that lost its Idempotency-Key stayed

**Found by** the tester of [the key decision](key-decided-by-a-majority.md). A gateway was cut off while it stored a record, and the client repeated its request elsewhere. The first record was then repaired to three copies and
listed beside the delivered one, with its prompt, also after the client had deleted its response. Under partitions, pauses and kills, 38 of 1,051 keys had two records. Release 0.2.1 has it too.

**Cause.** Only the record's gateway deleted a losing record, and only if its client was still waiting when the decision ended.

**Failed fix.** Holders completed the decision of a copy that was still undecided after 15 s, and deleted it if it had lost. That left 0 of 841 keys with two records. But the tester of that fix listed and resumed
losing records within the 15 s: 4 and 3 of 30 were delivered whole and then gave 404. Losing delivered tokens is worse than a second record, so the fix was undone. A right one has to decide the key before any read
or resume of an undecided record.

Rejected: continuing the decision on the gateway after its client has left, which does not survive a crash; deleting every other record when a store learns a decision, which can be that of a response that was since
deleted; and deleting only records of one token, because a holder can have missed later ones.

**Tests.** `test_record_that_lost_its_key_is_deleted` is an expected failure. `KeyDecisionTest.LosingRecordThatAClientHasReadIsKept` guards against the failed fix.
