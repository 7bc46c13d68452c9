# Records that were purged on a full disk were reported as lost

**Found by** the operator's tester. `doctor` failed after the node had restarted.

**Cause.** A failed erasure still erases the key. After a restart the row is a released summary without a principal, so the purge cannot match it, and the audit finds no copy.

**Fix.** A purge writes a deletion marker for each record whose erasure fails. The peers pull it, and return it after the restart.
The node can stop before any peer has pulled it. So the write that erases the key, which needs no free space, also records in the upper half of the slot's generation which key's deletion failed.
That row then claims no copy on another node, and the audit skips it.

**Rejected designs.** Ignoring every row without a key hides the loss after a `records.db` is restored with a later `records.db-keys`. So does a count of the slot's failed deletions, for the slot's earlier records.

**What remains.** A slot names only its last failed deletion. A second one in the same slot, while the first row still exists, brings the false report back.

**Cost.** One marker for each such record.

**Tests.** `RecordWhosePurgeFailedIsNotLostAfterARestart` in `local_store_test.cc`, `OnlyAFailedDeletionLeavesASummaryWithoutAReleasedLength` and `tests/records/test_purge_on_full_disk.py`.
