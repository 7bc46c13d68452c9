# The service could not write to its `--cache-dir`

**Found by** the operator's tester. After `sudo seqsplit init --cache-dir`, the service could download no encoder or model.

**Cause.** Only the data directory was given to the service's user.

**Fix.** The cache directory is too. One that already has another user's files is refused, because a recursive change of owner would take those. So is one under a directory that the service cannot enter, as with a umask of 077; the tester of the fix found that case.

**Cost.** None.

**Tests.** `test_init_gives_the_cache_directory_to_the_service`, `test_init_refuses_a_cache_directory_with_other_users_files` and `test_init_refuses_a_cache_directory_under_a_private_directory`.
