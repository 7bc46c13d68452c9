# A merge undid verdicts, deletions and a member's removal

**Found by** the backups tester. A later "fail" became "pass", a deleted review returned, and a removed member could download again.

**Cause.** The greater revision won, whichever cluster wrote it. A deletion marked only the files that it listed. Registry entries that a merge capped had equal versions, so the greater value won.

**Fix.** Versions are ordered by cluster first. A deletion writes a registry entry for a review or checklist, and a marker for a file's identity. A capped entry keeps its original version, which orders it among its equals.

**Cost.** Nodes of 0.3.0 order capped entries by value, so finish an upgrade before a merge. See [Versions of files, tables and checklists](../versions-of-library-objects.md).

**Test.** `test_library_has_every_confirmed_change` in `tests/backups/test_library_sequences.py`; `test_merges_keep_the_order_of_a_source_that_ran_after_the_restore` and `test_deleted_file_returns_in_no_version_of_the_old_cluster` in `tests/backups/test_library_merges.py`.
