# The founder's side of a 3-3 partition could not list, read, create or rename a matter

**Found by** the load tester, as a regression from 0.3.0. A creation and a rename got 503 after they had taken effect.

**Cause.** A matter's object counts its files. Since lists of files are complete or fail, that count needed all but two storage nodes, although a matter is a registry entry.

**Fix.** If no complete table arrives, the counts are those of the reachable files, with `"is_complete": false` in `file_counts`. The page then shows no count. A list waits for at most one of its matters.

**Cost.** The first such request for a matter waits 3 s.

**Test.** `test_three_of_six_nodes_confirm_no_change_of_a_version_that_they_can_lack`.
