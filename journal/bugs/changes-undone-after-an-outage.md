# Confirmed edits and deletions were undone after an outage

**Found by** the load, stress and library testers, with three of seven nodes off. A refused deletion of a review had also erased its records, so it never ran again.

**Cause.** Callers ignored a list's `is_complete`, and took revisions and blob IDs from what they could see. A review's deletion began with its records.

**Fix.** `ListFiles` fails unless the list is complete, and revisions come from a majority. A review is deleted before its records, and a failure between the two says so.

**Cost.** See [Versions of files, tables and checklists](../versions-of-library-objects.md).

**Test.** `test_three_of_six_nodes_confirm_no_change_of_a_version_that_they_can_lack` in `tests/library/test_library_outages.py`.

## Found in the fix, by the storage tester

**A deleted table returned when a crashed node restarted.** The node had stored a creation's manifest, but not announced it. The client's retry drew another random incarnation ID, and the deletion covered only that.
All attempts between two deletions now get one ID. Test: `test_deleted_table_stays_deleted_after_an_interrupted_creation`. It is skipped if none of 12 crashes falls between the two steps.
