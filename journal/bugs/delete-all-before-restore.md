# A "Delete all" from before a restore undid a later one

**Found by** the tester of the cluster fixes, before the release of `DELETE /v1/records/without-conversation`, from an earlier tester's lead.

**How it showed.** A person deleted all records, a laptop was suspended, and all storage nodes were restored. The person made a record, and deleted all again while its three holders were off.
After the laptop and then the holders had returned, the record was readable.

**Cause.** Of two markers with one key, the one with the greater cluster time prevailed, and a restore moves that time back. The earlier marker does not cover records from after the restore.
For the same reason, a marker from after a restore missed a surviving node's records from before it.

**Fix.** Markers and records are ordered by setting version, which a restore raises, and then by cluster time. The wall clock still has to agree.

**Cost.** None.

**Tests.** `MarkerFromBeforeARestoreDoesNotReplaceALaterOne` and `MarkerFromAfterARestoreErasesASurvivorsRecordWithALaterClusterTime` in `conversation_deletion_test.cc`.
