# A restore from a directory skipped an empty or damaged archive

**Found by** the operator's tester. The restore had the previous day's state, without a warning.

**Cause.** Only files with an archive's signature counted as inputs.

**Fix.** Every `*.backup` counts too, so its reader refuses it.

**Test.** `test_restore_refuses_a_directory_with_a_damaged_archive` in `tests/backups/test_library_merges.py`.
