# A node that became lend-only kept its span files

**Found by** a developer, in the code. A node refuses `--lend-only` while it has `records.db`. Once an operator had deleted that one file, the node started, and its span files, write-ahead log and record keys stayed for good.

**Cause.** Only a storage node scanned `spans/`, and the check named one file.

**Fix.** A lend-only node erases its span files at its start, and refuses to start beside any file of the record store. It erases none of those, which can be a last copy.

**Test.** `test_node_that_becomes_lend_only_erases_its_files_but_no_record`.
