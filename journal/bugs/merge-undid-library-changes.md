# A merge undid verdicts, deletions and a member's removal

**Found by** the backups tester. A later "fail" became "pass", a deleted review returned, and a removed member could download again.

**Cause.** The greater revision won, whichever cluster wrote it. A deletion marked only the files that it listed. Registry entries that a merge capped had equal versions, so the greater value won.

**Fix.** Versions are ordered by cluster first. A deletion writes a registry entry for a review or checklist, and a marker for a file's identity. A capped entry keeps its original version, which orders it among its equals.

**Cost.** Nodes of 0.3.0 order capped entries by value, so finish an upgrade before a merge. See [Versions of files, tables and checklists](../versions-of-library-objects.md).

**Test.** `test_library_has_every_confirmed_change` in `tests/backups/test_library_sequences.py`; `test_merges_keep_the_order_of_a_source_that_ran_after_the_restore` and `test_deleted_file_returns_in_no_version_of_the_old_cluster` in `tests/backups/test_library_merges.py`.

## Found in the fix, by the storage tester

**A file's identity marker dropped versions that nobody had deleted.** A restore or merge left two versions, and a person deleted the surplus one. A merge then omitted the other's successor, and a restore with an earlier cluster's archive as a further input had no version at all.
A deletion now writes no such marker while the matter lists another version. Where only the inputs know that two files are versions of one, the marker is ignored if the cluster, or the input with the marker, still has one of them.
Of equal copies of a record, the latest cluster's is taken; it was whichever scan came first. A batch that has omitted records can cost one list of the matter and a second pass.
Tests: `test_earlier_archive_removes_no_file_of_the_latest` and `test_deletion_of_a_surplus_version_spares_the_latest`.

**The upgrade turned a merged "fail" into "pass".** In a restored cluster, 0.3.0 had compacted the archive's verdict into a new file, whose cluster then outranked the merged verdict's. Such a verdict's cluster is unknown, so the revision alone orders it, except against a later cluster.
Counting it as the first cluster's was rejected: an older verdict of the compacting cluster would then replace it. Test: `test_upgrade_keeps_a_merged_verdict`, which needs the binary of 0.3.0.
