# A restore that was killed at its end could not be repeated

**Found by** the operations tester, who killed `init --restore` at its first `rmdir`. It had printed neither the join command nor the admin key, and the repeat said that the machine has an earlier cluster.

**Cause.** The configuration file counted as an earlier cluster although `restore.tmp` existed. And that directory was deleted before the files were given to the service's user and the output was printed.

**Fix.** `restore.tmp` is deleted last. While it exists and the node has never started, a repeat deletes a configuration file that names this data directory.

**Test.** `test_restore_that_ends_after_its_configuration_file_can_be_repeated`.
