# An old rejection made every `set-model` fail

**Found by** the operator's tester, on two machines that were upgraded in turn.

**Cause.** The transport kept its last rejection for ever. A follower took it for a refusal whenever it had no connection, as while the source restarted with the new model.

**Fix.** A connection clears the rejection. That is not enough if a seed keeps rejecting the node, so a member's copy for a change ignores rejections, which matter only to a machine that joins.
A member that needed a certificate for a new address exited for the same reason, when DHCP had given its peers each other's addresses. It now ignores rejections too.

**Cost.** None.

**Tests.** `TransportTest.ConnectionClearsAnEarlierRejection`, `test_model_change_continues_despite_a_rejection_by_another_cluster` and `test_member_with_a_new_address_starts_despite_a_rejection`.
