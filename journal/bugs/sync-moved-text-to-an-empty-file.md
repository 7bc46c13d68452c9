# `sync` moved a deleted file's text to an unrelated empty file

**Found by** the tester of the clients. A file was emptied, synced and deleted, and another directory got a "New Text Document.txt". The earlier text stayed searchable under that path. It was a regression since 0.3.0.

**Cause.** Equal bytes identify a move, and an earlier version with text follows its successor. All empty files are equal.

**Fix.** That version follows an empty file only if the name is unchanged.

**Cost.** If an emptied file is renamed, its earlier text is deleted, as in 0.3.0.

**Test.** `test_version_with_text_does_not_follow_an_empty_file_with_another_name`.
