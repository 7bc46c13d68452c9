# A removed third store started no late handover

**Found by** the author of the fix for an [emptied third store](emptied-third-store-started-no-handover.md).

**How it showed.** After the backups, three nodes were removed. Three members then lost their disks. Two were restored, and the third was removed.
No handover was pending, so records that only the removed nodes' backups had were lost.

**Cause.** A restored store counted only members as replaced stores, and so saw two.

**Fix.** The configuration lists the nodes that were removed without a handover. They count as replaced while a member with its earlier store reports that their copies are not repaired.
A restored store drops the current members from its backup's list at its catch-up, so that a node which is removed afterwards is not awaited.

**Cost.** One field in the configuration. `doctor` also fails after such a loss if the removed nodes held no last copy, until they have run or an admin accepts the loss.

**What remains.** A removal by a release before 0.2.4 is not listed.

**Tests.** `HandoverIsPendingIfTheThirdStoreIsRemovedAfterTwoRestores`, `HandoverIsPendingIfTheThirdStoreIsRemovedBeforeTwoRestores`, `HandoverIsPendingIfTwoStoresAreRemovedBeforeOneRestore`,
`NoHandoverIsPendingIfTheRemovalIsRepairedBeforeTwoRestores` and `NoHandoverIsPendingIfTheThirdStoreHandsOverBeforeTwoRestores`, and on real nodes `test_removal_of_the_third_lost_store_starts_a_late_handover`.
