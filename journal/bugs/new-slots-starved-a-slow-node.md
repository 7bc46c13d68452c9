# Changes through a Wi-Fi node never ended beside continuous changes through wired nodes

**Found by** the load tester: beside 20 editors on wired nodes, two of six edits through a Wi-Fi node got 503. With 30 ms of delay on one link and five busy wired nodes, the creation of a matter took 13 to 20 s.

**Cause.** A change has a quorum round before its proposal and one after it. Only votes of the sender's slot count, so each new slot restarted such a round, and at 25 slots a second one with a round trip of 60 ms ended only by chance.
A trace showed 17 s in the first round, 0.5 s in Paxos and 4 s in the confirmation. Deletions, audit batches and a program's first response on a node use the same rounds. Release 0.3.0 has them too, but orders fewer changes.

**Fix.** A round that a new slot restarts after 500 ms states that it is starved, as a proposer does, so the others start no ordered change for 500 ms. Each starved sender has its own such period, because one's second phase used to end another's.

| Six nodes, one with 30 ms of delay, a continuous client on each, 25 s on a loaded host | Slow node: changes; median; maximum | Each wired node: changes; maximum |
|---|---|---|
| Before | 2; 12.7 s; 16.7 s | 130; 0.6 s |
| A period for each sender alone | 3; 9.3 s; 9.5 s | 116; 0.7 s |
| Both | 11; 2.3 s; 3.6 s | 56; 1.2 s |

**Cost.** The last column. Without continuous ordered changes nothing differs.

**Failed attempt.** One queue for a node's proposals, so that they do not preempt each other. With 18 clients it left the 503s below, and the longest change of a wired cluster rose from 3.2 to 5.3 s, so it was dropped. Counting votes of later slots would avoid the pauses, but needs new proofs.

**Limits.** Nodes of 0.3.0 do not yield. With 30 ms on all six links, the cluster orders about two changes a second, and of 18 continuous clients' changes about one in seven got 503 after 20 s, as before.

**Test.** `CatalogChangeTest.ChangeThroughASlowLinkEndsWhileAnotherNodeProposesContinuously`.
