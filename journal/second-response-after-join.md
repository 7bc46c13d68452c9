# A key gets a second response just after a join

**Found by** the tester of [the deletion of losing records](losing-record-stays.md). 2,000 keys were decided while the founder of three nodes was off. A fourth node joined at 20 Mbit/s, and 4 s later was alone with the founder.
30 of 40 repeats got a second response, and none if the node had 60 s. Release 0.2.2 has it too. No record is lost.

**Cause.** A joined store counts in keys' majorities at once, and gets the earlier votes in the background. A majority of the new membership need not share a store with one of the old.

**Open.** No fix was built. Treating a joined store as an emptied one is safe, but refuses keyed requests, and so the page, whenever the others alone are no majority. An emptied store took about 4 minutes to get 200,000 votes, and
never finishes while the founder of four is off. A narrower rule would count a joined store unless the absent nodes are a majority of the earlier membership. It needs a new state of a store and a model of joins.

**Test.** The expected failure `test_key_gets_no_second_response_just_after_a_join`.
