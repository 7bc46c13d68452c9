# Records that were purged on a full disk were reported as lost

**Found by** the operator's tester. `doctor` failed after the node had restarted.

**Cause.** A failed erasure still erases the key. After a restart the row is a released summary without a principal, so the purge cannot match it, and the audit finds no copy.

**Fix.** A purge writes a deletion marker for each record whose erasure fails. The peers pull it, and return it after the restart. If the node stops within that second or two, `doctor --accept-loss` ends the report.

**Cost.** One marker for each such record.

**Tests.** `RecordWhosePurgeFailedIsNotLostAfterARestart` in `local_store_test.cc`.
