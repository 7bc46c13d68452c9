# `sudo seqsplit restore` left a store that the service could not open

**Found by** the tester of the membership fixes, with a backup of release 0.2.0.

**How it showed.** The restored nodes could not open `records.db-keys`, and answered 503 after every restart.

**Cause.** `restore` and `recover` open the store, which migrates it. The migration created the key file as root, with mode 0600.

**Fix.** A command that root runs gives the key file the owner of `records.db`, as SQLite does with its log.

**Cost.** None.

**Test.** `test_command_of_root_leaves_an_earlier_release_store_to_its_owner`, which needs root.
