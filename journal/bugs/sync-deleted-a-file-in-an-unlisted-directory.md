# `sync` deleted a file that was moved into a subdirectory which it could not list

**Found by** the tester of the clients. The run reported the subdirectory, and still deleted the file with its ID and attributes. Release 0.3.0 has it too.

**Cause.** A vanished file was kept only if an unread file had its size, and an unlisted directory has none.

**Fix.** While any subdirectory other than `lost+found` cannot be listed, vanished files are kept and named, unless the run has `--prune`.

**Cost.** With a subdirectory that is never readable, deletions need `--prune`. Such a run already ends with an error.

**Test.** `test_file_that_vanishes_beside_an_unreadable_directory_is_kept_until_prune`.

**Found in the fix,** by its tester: a directory with the mode 644 lists its names, but their `stat` fails, so it did not count. It does now. Test: `test_file_that_moves_into_a_directory_without_the_search_permission_is_kept`.
