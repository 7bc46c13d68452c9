# One question after a restore made a merge drop a matter's new expiry

**Found by** the operator's tester. A matter whose expiry had been removed after the backup expired again.

**Cause.** The first use of a matter rewrites its whole entry, which then outranked the old cluster's real change.

**Fix.** The entry has the time of each setting's last change, and a merge takes the latest of each.

**Cost.** About 250 more bytes for each matter in the registry.

**Test.** `test_merge_brings_the_settings_that_the_new_cluster_has_not_changed` in `tests/backups/test_library_merges.py`.
