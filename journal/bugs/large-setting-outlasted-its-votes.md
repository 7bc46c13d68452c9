# A large setting got 503 on slow links

**Found by** a developer, after [the fix of the lanes](prompts-and-settings-delay-tokens.md). With 0.2.3, three streams and three links of 6 Mbit/s, changes of 510 KB took 7.3 to 9.0 s, and the slowest got 503. At 0.5 Mbit/s each did.

| Cause | Fix, only for a decision of over 64 KiB |
|---|---|
| Votes count for 4 s from the request, so that no voter's store was emptied in between | Later votes count too, once the voters have confirmed that they still run the processes that voted. That check already existed for stopped clocks |
| The proposer's exchanges wait behind the decision, so it lost its lease and gave up | It needs no lease while it sends the decision. The preconditions were checked before |
| Each voter, also the proposer's own node, started to complete the accepted decision after a second or two, with a higher ballot and another transfer | They wait as long as the proposer does |
| The confirmation sent the entries again | It has only the chosen configuration, and a voter takes the entries from its vote |

**Rejected.** A timeout from the last progress: the core does not see a message's bytes leave. The round ends early if every reachable node has replied, and otherwise after 40 s.
An unordered write would need one transfer too, but could take effect after its key's revocation.

**Cost.** If a majority's disks hang, such a change fails after 40 s instead of 4. That of a crashed proposer is completed by the next change, or after 40 s. Nodes of 0.3.0 fetch the entries a second time.

**Still open.** The decision must reach a majority within 40 s. On three links of 0.5 Mbit/s, 500 KB took 30 to 40 s on a loaded host, twice its time on the wire, and 1 of 8 runs got 503.
In 2 of 10 more, the nodes lost each other before the change, probably under their link probes. Other nodes' ordered changes still preempt it.

**Tests.** `test_large_setting_is_stored_although_its_transfer_outlasts_a_lease`, at 1.5 Mbit/s, and `LargeDecisionOutlastsTheLeaseOfItsProposerAndIsSentOnce`. The test at 0.5 Mbit/s stays an expected failure, which now mostly passes.
