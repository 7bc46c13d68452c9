# A key got a second response just after a join

**Found by** the tester of [the deletion of losing records](losing-record-stays.md). 2,000 keys were decided while the founder of three nodes was off. A fourth node joined at 20 Mbit/s, and 4 s later was alone with the founder.
30 of 40 repeats got a second response, and none if the node had 60 s. Release 0.2.2 has it too. No record is lost.

**Cause.** A joined store counted in keys' majorities at once, and got the earlier votes in the background. A majority of the new membership need not share a store with one of the old.

**Fix.** A joined store keeps `lacks_key_votes` until a majority of the other stores has sent it their votes. Until then its vote counts only if the other voters are a majority of the members without it.

Rejected: treating it as an emptied store, which refuses keyed requests whenever the others alone are no majority of the new membership. An emptied store took about 4 minutes to get 200,000 votes, and
never finishes while the founder of four is off.

**Cost.** During that transfer, keyed requests get 503 unless a majority of the earlier members is up, and `doctor` warns that the node is being restored.

**Tests.** `KeyGetsNoSecondResponseFromAMajorityWithAJoinedStore` and `KeysAreServedWithoutTheFounderWhileAJoinedStoreAwaitsItsVotes` of `KeyDecisionTest`, and `specs/key_join.pml`.
