# While two storage nodes cannot connect, each of their changes takes 4 s (open)

**Found by** the load tester, as under Wi-Fi client isolation. An edit takes 8 s, and three of five simultaneous edits of one checklist got 503. Release 0.3.0 has the delay.

**Cause.** A confirmation waits out the leases that the voters have given to each node that does not reply. The other end of the link renews its lease with those voters, so that is a whole lease every time, although it pulls the change from them within a second.

**Attempt, dropped.** While a voter reaches such a node, the round asked the voters every 250 ms how much of their catalogs it had shown that it has:

1. A vote states the voter's change count, at which it had the round's catalog, and its slot.
2. A process shows a count by a request with the voter's current digest, or with `known_change_count`, that of its last complete exchange.
3. The round accepts a count and a slot that reach those of the vote, only from the same process and disk of that voter, while it still votes.
4. That ends the wait only for grants to that same process.

It passed the test below, the tests of the catalog and of replication, and the tester's script. Every revocation rests on this wait, and there was no time for a Spin model, 2,000 simulator seeds or a tester.

**Test.** `test_change_beside_a_cut_link_takes_less_than_a_lease`, an expected failure. It also requires the wait while that node lacks the change.
