# `up --restore` was ready before the records had their copies

**Found by** a developer, in a test on a loaded host. The first list of tables after "Ready" got 503.

**Cause.** `up` relied on `/health`, which can be 200 before the new stores are restored. Lists of files wait only 3 s for that.

**Fix.** With `--restore`, it also waits until each node reports `is_restored`.

**Cost.** About a second, or the time of the copies, which the manual states.

**Test.** `restore_cluster` in `tests/backups/test_library_merges.py` asserts it for every test that restores a library.
