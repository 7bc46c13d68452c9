# An outdated edit removed a colleague's work, and verdicts had no order

**Found by** the reviews, stress and load testers. Edit in an older tab dropped columns and rows. Simultaneous verdicts got one revision, or 404.

**Cause.** `PUT` had no precondition. A verdict's revision was the listed one plus 1. A read gave up after four merges of result files, with the internal file's 404.

**Fix.** Edit reads the table again, and saves with `expected_revision`, which is checked under a lock. Revisions come from an ordered change. A repeated read keeps the result files that it has, and ends with 503.

**Cost.** See [Versions of files, tables and checklists](../versions-of-library-objects.md).

**Test.** `tests/reviews/test_review_changes.py`.
