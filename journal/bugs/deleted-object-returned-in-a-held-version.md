# A deleted table or checklist returned in a version that a backup held

**Found by** the operator's tester. It was edited within 15 minutes of a backup and then deleted, after a merge of two clusters that had each created its ID, or after an upgrade from a node whose clock was ahead.

**Cause.** The deletion covered the current version's incarnation. A held version of another one was obsolete only as long as its successor existed.

**Fix.** The deletion also erases each version that the current one has replaced, and covers its incarnation, as that of a file does.

**Cost.** The deletion erases the held versions too, which was not timed. No format changes.

**Test.** `tests/backups/test_held_versions.py`.
