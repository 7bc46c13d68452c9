# A delivered record was deleted, and a deleted prompt returned

**How it showed.** After snapshots of every disk that had voted on a key, a repeat got a second response, and the delivered one was deleted as a losing attempt. And an interrupted attempt became its key's response, and was listed, once the retry's response had been deleted.

**Cause.** Holders deleted an undecided record whose key had another response. But the stores look the same whether or not it was delivered. Deleting the response erased the only evidence that the attempt had lost.

**Fix.** Holders no longer delete on that evidence. They mark the record as superseded: no list or key finds it, but its ID does, which a client only has if it may have been delivered. Its own gateway, which knows, still deletes it.
A deletion writes a marker for its key. A record stores the version of that marker at its creation, so earlier attempts are covered, and the key can be used again.

Rejected: listing the record, which gave keys two records after an ordinary restart; and letting the key's marker cover decided records, which a rollback would turn against a later response.

**Cost.** An interrupted attempt stays on disk until its response is deleted or it expires. A deletion of a record with a key writes one more marker.

**Tests.** `DeliveredRecordIsKeptAfterSnapshotsOfAllItsAcceptors` and `LosingRecordIsNotListedAfterTheResponseIsDeleted`, both formerly expected failures, and `DeletionErasesEarlierAttemptsButNotTheKeysNextResponse`.
