# A delivered record was deleted after a join

**Found by** the tester of [the deletion of losing records](losing-record-stays.md), in the code. No release has it. The founder of three nodes crashed between a keyed record's write and the vote on its key. A fourth node joined.
The founder returned while the other two were unreachable, and deleted the record, whose tokens the client had.

**Cause.** A record that a majority has not accepted counted as undelivered. That holds only for majorities of one membership. A joined store counts at once and gets earlier votes in the background, so it and the founder were a majority without them.

**Fix.** A keyed record has a digest of the membership at its creation. Under another membership, it is deleted or hidden only if every storage node has replied.

Rejected: counting a joined store only once it has all votes, which would refuse keyed requests for minutes while a cluster with many records grows.

**Cost.** 10 bytes for each keyed record. A losing record that is unresolved at a join or removal stays listed, and reads of it get 503, while any storage node is unreachable.

**Tests.** `DeliveredRecordIsKeptByAMajorityWithAJoinedStoreThatLacksItsVotes` and `LosingRecordIsDeletedAfterAJoinOnceEveryStoreReplies` of `KeyDecisionTest`.
