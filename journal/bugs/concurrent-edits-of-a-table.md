# An outdated edit removed a colleague's work, and verdicts had no order

**Found by** the reviews, stress and load testers. Edit in an older tab dropped columns and rows. Simultaneous verdicts got one revision, or 404.

**Cause.** `PUT` had no precondition. A verdict's revision was the listed one plus 1. A read gave up after four merges of result files, with the internal file's 404.

**Fix.** Edit reads the table again, and saves with `expected_revision`, which is checked under a lock. Revisions come from an ordered change. A repeated read keeps the result files that it has, and ends with 503.

**Cost.** See [Versions of files, tables and checklists](../versions-of-library-objects.md).

**Test.** `tests/reviews/test_review_changes.py`.

## Found in the fix, by the storage tester

**A restored cluster reused the revisions after its backup,** so an `expected_revision` from the old cluster overwrote an edit. Replies now add the restore version of the cluster that wrote the definition.
Storing that sum was rejected: nodes of 0.3.0 read 32 bits. Test: `test_restored_cluster_reuses_no_revision`.
