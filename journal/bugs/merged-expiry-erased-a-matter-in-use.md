# A merged expiry erased a matter that was in use

**Found by** the operator tester, as a regression of [the merge of a matter's settings](merge-dropped-a-matters-settings.md).

**Cause.** A matter without an expiry writes only its first activity after a restore. A merge brought the old cluster's `expires_after`, which then counted from that time.

**Fix.** A merged period starts at the merge.

**Test.** `test_merged_expiry_counts_from_the_merge`.
