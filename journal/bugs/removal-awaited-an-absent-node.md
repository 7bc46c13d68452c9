# A planned removal stopped files and backups until an absent node returned

**Found by** the load tester. With one of six nodes off, a running node was removed after a complete handover. Downloads, cancellations and backups then got 503, with four of five members on.

**Cause.** Every removal makes all stores unrestored until each member has reported its repairs, because a token can have been only on the removed node and that member. The absent member never reported.

**Fix.** The departing node reports the members that it has not reached since its handover began. It has copied whatever it shared with those, so the removal's configuration exempts them. Only a store that was restored before this removal uses the exemption.

**Rejected.** Skipping the restoration after any handover. Open records still get tokens on the departing node, so the members that are up have to report.

**Limit.** The last report precedes the removal's first slot by one Paxos round. A member that returns within that round, is the only other holder of a token, and is gone again before it has repaired that, is exempt too. Reads then lack the token until it returns.

**Tests.** `RemovalTest.StoresAreRestoredWithoutAMemberThatWasOffDuringTheHandover`, `RestorationAwaitsAnAbsentMemberWithoutAHandover` and `test_removal_while_one_node_is_off_leaves_lookups_and_backups_complete`.
