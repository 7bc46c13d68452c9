# `remove` dropped the last copy of records, and `doctor` passed

**Found by** the operations tester. Three of seven machines went off, two with their disks. `remove` of the intact one succeeded without `--accept-loss`, the others joined again, and 5 to 10 of 48 records gave 404 while `doctor` exited with 0.
With the third machine merely off, `doctor` passed too, although reads got 503.

**Cause.** Three places each counted one kind of lost store. The removal check took every absent node to keep its disk, because "its own removal is checked in turn", but a node that returns emptied is never removed. The audit counted
only emptied members, and `doctor` only unreachable ones.

**Fix.** `StoreDirectory` counts all kinds together. A node without a handover is not removed while two other machines are down. The configuration says whether a removal had a handover, and each store keeps the number of those without one until it is restored.
An emptied store meanwhile sets `may_have_lost_records`, as the removal of that second machine would have needed `--accept-loss`. `doctor` fails while three machines are unavailable in any of these ways.

**Rejected.** Refusing the first of two dead machines would also be safe, but the manual promises that removal, and closed records have a third copy.

**Cost.** `doctor` can report a possible loss where none happened, also after `remove --accept-loss`. A removal that a node of 0.3.0 handles counts as one without a handover.

**Tests.** `RemovalTest.AbsentNodeStaysWhileTwoOthersAreAbsent`, `StoreThatIsEmptiedBeforeARemovalIsRepairedIsReported`, `RecordAuditTest.EmptiedAndAbsentMachinesAreCountedTogether` and `test_three_lost_machines_fail_remove_and_doctor`.

**Regression.** The core tester found that the removal of an emptied node counted as a handover, because that node had nothing left to hand over. The stores then stopped [waiting for an absent member](removal-awaited-an-absent-node.md)
that had the last copies: reads got 404, a backup lacked records, and `remove` dropped that member. A handover is now recorded only for a store that is restored or is the one with which its node joined.
Refusing the removal was rejected, because it loses no copy itself. Tests: `RemovalTest.AbsentNodeStaysAfterTheRemovalOfEmptiedNodes`, `StoresThatAreEmptiedAfterTheRemovalOfAnEmptiedNodeAreReported`, `RemovalOfTheOnlyEmptiedNodeReportsNoLoss` and `test_last_copy_stays_after_the_removal_of_emptied_nodes`.
