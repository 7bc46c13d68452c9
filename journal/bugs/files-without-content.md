# A restore or merge listed files without their content

**Found by** the backups tester. Downloads gave 500, the matter's search stopped, and `sync` and `doctor` noticed nothing.

**Cause.** A manifest and its parts have their own replicas, and any record was copied. A merged deletion also spared a manifest of the new cluster. The index retried an unreadable file without end.

**Fix.** A restore or merge takes only whole files, and names the others. A blob's marker covers every cluster. A file with a lost part becomes `failed`, so searches skip it, `sync` uploads it again, and `doctor` names it.

**Cost.** A restore holds every manifest and part ID in memory.

**Test.** `test_survivor_adds_only_whole_files_and_names_the_others` in `tests/backups/test_library_merges.py`; `tests/backups/test_library_upgrade.py`, whose fixture has such a file.
