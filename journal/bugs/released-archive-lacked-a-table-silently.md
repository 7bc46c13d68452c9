# An archive of release 0.3.0 lacked an edited table, and nothing said so

**Found by** the backups tester, as the part of [that loss](backup-lost-edited-objects.md) which is in existing archives. `--verify` called such an archive intact, and a restore left the table out silently.

**Cause.** An edit during the backup erased the earlier version before its parts were read, and wrote a manifest that the backup had passed.

**Fix.** `--verify`, a restore and a merge name each object whose blob was erased during a backup by 0.3.0, unless the inputs have a whole version or show a deletion. Without its manifest they name its matter or person.

**Still open.** The data is not in the archive, so no program can restore it. The new version's parts can be there, but only its manifest has their order, its name, its revision and the keys that open it. A table built from guessed parts could give a private one to a later key.

**Cost.** `--verify` keeps an index of the library's records in memory, as a restore does. A file that was deleted during such a backup gets the warning too.

**Tests.** `test_archive_names_the_tables_that_edits_erased_from_it`, and the expected failure `test_archive_has_a_table_that_was_edited_during_it`.
