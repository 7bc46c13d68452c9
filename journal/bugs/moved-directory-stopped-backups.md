# Moving the first machine's data directory stopped its backups

**Found by** the operator tester, who followed the manual. Once the original was erased, `backup` failed with "no API key", and `doctor` passed without checking the cluster.

**Cause.** `init` writes `initial_api_key_file` and `cache_dir` as absolute paths in the data directory, and the move changes only `data_dir`.

**Fix.** When the configuration is read, such a path is changed to the data directory's entry if it is missing, or is in a directory of the same node. Omitting the two keys from new files would not help the files that exist.

**Test.** `test_backup_finds_the_admin_key_in_a_moved_data_directory`.
