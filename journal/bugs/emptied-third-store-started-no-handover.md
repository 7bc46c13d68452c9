# An emptied third store started no late handover

**Found by** the tester of the [late handover](late-handover-did-not-start.md), and reproduced on real nodes by the tester of that fix.

**How it showed.** After the backups, three nodes were removed. Three of the seven members then lost their disks. Two were restored, and the third joined again, empty, after them.
One of 150 records gave 404 although the removed nodes' backups had it, and `doctor` passed.

**Cause.** The restored stores dropped their backups' members when they caught up, and had seen only two replaced stores by then. The emptied one knows no earlier member.

**Fix.** A store from a backup keeps that list until it has its copies, for which it has to hear from every member. It writes the entries if it has then seen three replaced stores.
A member that has to catch up with another disk than the one that it joined with counts too, because an emptied store reports that only after its first exchange, and a disk snapshot never does.
Writing the entries, or starting another catch-up, drops the list, so a store starts a handover only once.

**Cost.** `doctor` also fails after such a loss if the removed nodes held no last copy, until they have run or an admin accepts the loss.
A restored node that was off during a handover can start it again.

**What remains.** Without any backup of a member, no handover starts, and `doctor` reports the emptied stores. A [third member that is removed](removed-third-store-started-no-handover.md) needed a further fix.

**Tests.** `HandoverIsPendingIfTheThirdStoreIsEmptied`, `HandoverIsPendingIfTheOnlyRestoredStoreIsOffWhileTwoAreEmptied`, `HandoverIsPendingIfOneOfThreeStoresIsAnUnannouncedSnapshot` and `NoHandoverIsPendingIfTheAbsentStoreReturnsIntactAfterAJoin`.
