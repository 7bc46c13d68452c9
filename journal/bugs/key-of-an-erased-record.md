# A request with an Idempotency-Key got 404

**Found by** the tester of [the key decision](key-decided-by-a-majority.md): 1 of 30 keys that were used again just after their conversation's deletion, 1 of 40 at the moment of their expiry, and every key whose record was lost.

**Cause.** A store without a copy kept its vote without the record's conversation. So the vote outlived the conversation's deletion until a holder had deleted the record, and it matched a deletion of the records
without a conversation. Also, the gateway passed the 404 of a record that its lookup had just found on to a client that had named no record.

**Fix.** A vote keeps the conversation's hash, encrypted, and is erased with the conversation. A client that came by its key gets 503 if no node has the record, and repeats its request.

**Cost.** One more index entry for each vote in a conversation.

**Tests.** `VotesAreErasedOnlyWithTheirConversationWhileTheHoldersAreAbsent` in `KeyDecisionTest`, and `test_key_of_a_lost_record_gets_503_until_the_loss_is_accepted` in `tests/records/test_record_safety.py`.
