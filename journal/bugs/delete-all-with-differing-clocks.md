# "Delete all" missed a record on absent machines if clocks differed

**Found by** the tester of [the earlier clock fix](delete-all-with-wrong-clock.md). A deletion through a node whose clock was ten minutes behind got 200, and the record returned with its holders.

**Cause.** The marker's wall-clock condition compared the clocks of two nodes: the record's gateway and the deleting one.

**Fix.** The replies to each request's confirmed read carry the storage nodes' clocks. A record stores the latest time that a majority had reached, and the marker the earliest that a majority had not passed.
Two majorities share a clock, so the record is earlier. A record of an earlier release has no such time, and precedes every new marker. The catalog's periodic exchange was rejected as the carrier, because it is all of the idle traffic.

**Cost.** About 10 bytes in each record and each of those replies. **Limit.** If the shared clock was set back in between, the record can stay. That cannot be told from a rollback of all disks, after which the marker must keep later records.

**Tests.** `EmptyIdErasesARecordOnAbsentNodesWhateverTheClocks`, `MarkerKeepsRecordsCreatedAfterARollbackWithoutARestore` and `test_deletion_through_a_clock_that_is_behind_covers_a_record_on_absent_nodes`.
