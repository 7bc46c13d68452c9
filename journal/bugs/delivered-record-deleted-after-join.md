# A delivered record was deleted after a join

**Found by** the tester of [the deletion of losing records](losing-record-stays.md), in the code. No release has it. The founder of three nodes crashed between a keyed record's write and the vote on its key. A fourth node joined.
The founder returned while the other two were unreachable, and deleted the record, whose tokens the client had.

**Cause.** A record that a majority has not accepted counted as undelivered. That holds only for majorities of one membership. A joined store counts at once and gets earlier votes in the background, so it and the founder were a majority without them.

**Failed fix.** A keyed record had a digest of the membership at its creation. Under another membership, it was deleted or hidden only if every storage node had replied. Other faults lose votes too.

**Fix.** [Missing votes delete nothing](delivered-record-deleted-after-lost-votes.md).

**Test.** `KeyDecisionTest.DeliveredRecordIsKeptByAMajorityWithAJoinedStoreThatLacksItsVotes`.
