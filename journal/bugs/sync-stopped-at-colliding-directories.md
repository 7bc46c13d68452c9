# Two directories with one encoded path stopped every `sync`

**Found by** the tester of the clients, with "Müller" in Latin-1 beside "M%FCller". Each run said that the directory was replaced during the scan, and synced nothing. It was a regression since 0.3.0.

**Cause.** Volumes are keyed by their encoded paths, so the identifications before and after the scan had different directories under one key.

**Fix.** The files below the name that is not UTF-8 are reported and left as they are stored, as a file with a colliding name is. All others are synced.

**Rejected.** Syncing both under one directory's identity. The absence of the other would then look like a deletion of its files.

**Cost.** One `stat` for each file and each directory above it whose name is not UTF-8.

**Test.** `test_two_directories_with_one_encoded_path_stop_no_other_file`.
