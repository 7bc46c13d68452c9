# An archive of release 0.3.0 lacked an edited table, and nothing said so

**Found by** the backups tester, as the part of [that loss](backup-lost-edited-objects.md) which is in existing archives. `--verify` called such an archive intact, and a restore left the table out silently.

**Cause.** An edit during the backup erased the earlier version before its parts were read, and wrote a manifest that the backup had passed.

**Fix.** `--verify`, a restore and a merge name each object whose blob was erased during a backup by 0.3.0, unless the inputs have a whole version or show a deletion. Without its manifest they name its matter or person.
The first version looked only at the release of the backup command. The tester of the fix edited through a node of 0.3.0, which ignores a hold, and through an upgraded one during a backup without a hold. An archive now states whether a node ran 0.3.0, and a replacement without its successor counts too.

**Still open.** The data is not in the archive, so no program can restore it. The new version's parts can be there, but only its manifest has their order, its name, its revision and the keys that open it. A table built from guessed parts could give a private one to a later key.

**Cost.** An archive has one new field. `--verify` keeps an index of the library's records in memory, as a restore does. A file that was deleted during such a backup gets the warning too.

**Tests.** `test_archive_names_the_tables_that_edits_erased_from_it`, and the expected failure `test_archive_has_a_table_that_was_edited_during_it`.
