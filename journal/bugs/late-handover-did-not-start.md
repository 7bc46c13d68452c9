# Two restores started no late handover

**Found by** the author of the [late handover](later-member-expels-restored-nodes.md), and reproduced by its tester.

**How it showed.** After the backups, three nodes were removed. Three of the six members then lost their disks and were restored, and 4 of 150 records gave 404 although the removed nodes' backups had them.
In the second case the only restored node that remained a member was killed just after its start, and the 5 records that the others then created gave 404 when it returned with a survivor.

**Cause.** Only a catch-up without a quorum of voters listed the members of the backup. In the first case the survivors were a quorum. In the second, the nodes that had listed them were all removed.

**Fix.** A store from a backup says so until it has its copies. A store that has seen three such or emptied stores during its catch-up lists the members too, also if they are started in turn.
A restored store also lists each restored peer as soon as it hears of it.

**Rejected design.** Counting stores that are not `is_restored` would also count every member after a removal, and so fail `doctor` after the restore of one node.

**Cost.** `doctor` also fails after three members are restored together, beside a majority, from backups that precede a removal.

**What remains.** The listing takes one tick and one disk write after the first message of a peer. An [emptied third store](emptied-third-store-started-no-handover.md) needed a further fix.

**Tests.** `HandoverIsPendingOnceThreeStoresAreReplacedTogether`, `NoHandoverIsPendingIfEachStoreGetsItsCopiesBeforeTheNextRestore` and `IsPendingIfTheRestoredMembersStoppedBeforeTheirCatchUp`.
