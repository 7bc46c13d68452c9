# A join while one node was off blocked lookups

**Found by** the storage tester.

**How it showed.** With one storage node off, cancelling, reading an unfinished response and a 404 gave 503 after any join.

**Cause.** A new store counted as missing until every storage node had reported its repairs, as a replaced disk does. Together with the
absent node, that made two.

**Fix.** The store with which a node was added has lost nothing. It counts as soon as two peers are restored, which shows that the
copies of removed nodes have been replaced. One peer is not enough: its state says nothing about its own repairs.

**Failed attempt.** Taking this path in every join changed the start of each simulated scenario, so it applies only while a member is unreachable.

**Cost.** None.

**Test.** `ReconfigurationTest.LookupCountsANodeThatJoinedWhileAnotherIsOff`.
