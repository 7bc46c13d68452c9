# A merge erased the temporary directory of one that was just starting

**Found by** a repeated run of the library's merge tests, in which one failed with "cannot create the directory".

**Cause.** A merge erases every unlocked directory of earlier merges. Another merge had created its directory, and had not locked it yet.

**Fix.** Empty directories are left alone. A merge writes to its own only after it has the lock.

**Test.** `test_merge_spares_the_new_directory_of_another_merge` in `tests/backups/test_library_merges.py`.
