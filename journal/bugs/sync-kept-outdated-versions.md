# A sync left outdated and deleted versions searchable

**Found by** the library and stress testers: after a second upload, an attribute update or an interrupted rename, from a NAS's recycle bin, and with a corrected `--encoding`.

**Cause.** The sync's state was in attributes that other clients replace. Only an upload of the same pass counted as a move or as a sign of a mounted directory. Recycle bins were ordinary directories, and no file recorded its encoding.

**Fix.** Files have [sources](../synced-file-identity.md), and deletions are planned from a new list after the uploads. Recycle bins and snapshots are hidden. An upload that names another encoding is converted again, and keeps its ID if the text is equal.

**Cost.** A pass that uploads lists the matter twice. The summary line has a count of moves, if there are any.

**Tests.** In `tests/library/test_sync_identity.py`: `test_other_clients_do_not_end_the_tracking_of_a_file`, `test_corrected_encoding_converts_only_the_files_that_depend_on_it` and `test_files_of_release_0_3_0_stay_tracked`.

## The fix let `--encoding` replace other people's files

The tester of the clients' fixes uploaded a file in windows-1251 and synced its directory with `--encoding windows-1252`. The file lost its ID and read "Äîãîâîð", since the new conversion ignored the file's sources.
Now the plan and the node convert a file with text again only for its only source, and `sync` names the files that it leaves.
The cost: a wrong code page of a file that two directories have is corrected by deleting it in the matter. A file without text is still converted again for anybody, as in 0.3.0.
Test: `test_another_encoding_replaces_no_file_of_another_origin`.
