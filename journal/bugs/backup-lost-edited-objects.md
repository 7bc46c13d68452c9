# A backup lacked what was edited while it ran

**Found by** the backups and load testers. A restore of an intact archive had neither version of a table, a checklist or a synced file, and none of a table's earlier verdicts.

**Cause.** An edit wrote a new file and deleted the old one. The scan had passed the new manifest, and read the old one's marker last.

**Fix.** A new file names those that it replaces. They are hidden, and erased only when no backup has read a page for 10 to 15 minutes. `sync` names the successor of each file that it replaces.

**Cost.** See [Versions of files, tables and checklists](../versions-of-library-objects.md).

**Test.** `test_library_has_every_confirmed_change` in `tests/backups/test_library_sequences.py`, with even seeds.

## Found in the fix, by the storage tester

**A replaced file returned for good.** During the hold, only its successor's manifest hid it. A node of 0.3.0 rewrote that manifest without the link, or deleted only the successor. A file that was attached and replaced twice returned without such a node.
A manifest now inherits missing links from its blob's earlier ones. A file whose erasure is deferred gets one more manifest, which names its successor, and that blob's marker keeps it hidden.
Ignoring the hold in a mixed cluster was rejected, because backups would lose files again. Tests: `test_file_that_was_replaced_twice_during_a_backup_hold_stays_deleted`, and `test_replaced_file_stays_deleted`, which needs the binary of 0.3.0.

**A restore with one survivor listed a replaced file beside its successor,** as the core tester found. The hold had deferred the marker, and the survivor lacked the successor's second manifest, which has the link.
The marker is now written at once, under a principal without records, and restores and merges read it as the blob's. That costs one more catalog entry for each file that is replaced during a hold.
Test: `test_survivor_knows_the_replacements_during_a_backup_hold`.
