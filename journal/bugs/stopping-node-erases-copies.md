# A stopping node erased its copies, so backups lacked them

**Found by** the operator and the storage testers. With four or more nodes, restoring every node from backups that were taken in turn lost
up to all records, and `doctor` passed.

**Cause.** `is_draining` meant both "give me no work" and "I am no replica". Peers replaced a stopping node's copies at once and told it to
release them, so records moved to the machines that were already copied.

**Fix.** A drain concerns only computation. A draining node counts as a replica and releases nothing. Only a removal sets the new
`is_leaving`. `RecordAudit` checks that the records that a node has released still have a copy, and `doctor` fails if not.

That alone was not enough. If all three holders were off in turn between two backups, the record still moved to nodes that were already copied. Each copy now has
its age, and the oldest is never released. A fixed holder for each record would be simpler, but old records have none, and it can be removed.

**Cost.** A drained node keeps surplus copies until the drain is undone. When the holder of an oldest copy returns, that record takes one more repair.

**Limits.** The audit needs a released summary as evidence, so it misses a record that no remaining node ever held.

**Tests.** `BackupTest`, `DrainTest` and `RecordAuditTest` in `record_safety_test.cc`, the simulator's `procedure: rolling backup`, and
`test_doctor_fails_if_a_record_has_no_copy`.
