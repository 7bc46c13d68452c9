# A backup lacked what was edited while it ran

**Found by** the backups and load testers. A restore of an intact archive had neither version of a table, a checklist or a synced file, and none of a table's earlier verdicts.

**Cause.** An edit wrote a new file and deleted the old one. The scan had passed the new manifest, and read the old one's marker last.

**Fix.** A new file names those that it replaces. They are hidden, and erased only when no backup has read a page for 10 to 15 minutes. `sync` names the successor of each file that it replaces.

**Cost.** See [Versions of files, tables and checklists](../versions-of-library-objects.md).

**Test.** `test_library_has_every_confirmed_change` in `tests/backups/test_library_sequences.py`, with even seeds.
