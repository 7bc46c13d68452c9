# A later member expelled restored nodes, and their records with them

**Found by** the tester of the cluster fixes, from what remained of [the laptop's case](laptop-expelled-restored-nodes.md).

**How it showed.** After the backups of five nodes, a sixth joined and three were removed. The five were restored while the sixth was off, and served. When it returned, the three were removed again,
and 7 of the 60 records from after the restore gave 404. `doctor` reported nothing. With seven nodes and a survivor that was in the backups and started first, as the manual advised,
2 and 5 of 350 records from before the backups gave 404.

**Cause.** The restored nodes do not know the later member, so they do not wait for it. Its removals are confirmed changes, and take effect at once. The restore has undone their handover, except on the survivor.
A survivor that `recover` names exits, and expels no node.

**Fix.** The removals still take effect at once, and a late handover follows. A store that catches up without a quorum lists the storage nodes of its backup in the registry, and an ordinary removal deletes its node's entries.
A removed node with an entry is therefore one whose handover a restore has undone. Members accept its recorded key for one message type, with which it sends its records and gets only acknowledgements.
Until those are replicated, an unknown response ID gives 503 and `doctor` fails.

**Rejected designs.** Keeping the survivor out until the restored nodes have removed the others again leaves a possibly stolen machine its vote, and does not help when the survivor is in the backups, because the others wait for it.
Trusting a node on which `restore` has run fails because a thief can run it. Recognising the lost history by `synchronized_disk_id` or by the removal's version would also match the restore of a single node.

**Cost.** While a handover is pending, a stolen machine with that key can add records, as it could as a member of the restored backups. A restore of a majority from backups that precede a removal makes `doctor` fail until the removed node
has been restored too, or the loss is accepted, also if no record is missing. Records go one at a time, and lists lack them until they arrive.

**What remains.** Changes that only the removed nodes stored are undone, and a repeated `Idempotency-Key` gets a second response while its record has yet to arrive ([why](open-bugs.md)).
[Two cases started no handover](late-handover-did-not-start.md).

**Tests.** `test_restore_with_survivor.py`, the simulator's `procedure: restore with a survivor`, `late_handover_test.cc`, `RemovedNodeConnectsOnlyWithAHandoverKeyAndAfterItDeclaresItsRemoval` and `specs/restore.pml`.
