# One wrong clock made "Delete all" delete too much or too little

**Found by** the tester of `DELETE /v1/records/without-conversation`, before its release, with libfaketime on one node.

- A laptop whose clock was an hour ahead made the deletion and was suspended. All storage nodes were restored. On its return, its marker deleted a record that was created after the restore.
- The deletion was confirmed, but kept a record from a node whose clock was 30 s ahead.
- A second deletion, through a node whose clock was behind, made deleted records of absent machines readable again.

**Cause.** The marker covered a record that was earlier on both cluster time and the deleting node's wall clock, and replaced the previous marker. A restore moves cluster time back, which left only that wall clock.

**Fix.** The marker's value is the setting version, which a restore raises for later records. A node that has the marker moves its cluster time up to it, which a power loss could otherwise undo.
Its wall-clock time is the latest of the node's own, the previous marker's and that of the person's newest listed record.

**Rejected.** Without the wall clock, or with the latest time that any clock has ever shown, the marker would delete later records after disk snapshots are put back without `seqsplit restore`.

**Cost.** The deletion first lists one record. A record on absent machines needed [a further fix](delete-all-with-differing-clocks.md).

**Tests.** The four tests with a clock in their name in `conversation_deletion_test.cc`.
