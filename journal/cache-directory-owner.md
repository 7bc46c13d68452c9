# The service could not write to its `--cache-dir`

**Found by** the operator's tester. After `sudo seqsplit init --cache-dir`, the service could download no encoder or model.

**Cause.** Only the data directory was given to the service's user.

**Fix.** The cache directory is too. One that already has another user's files is refused, because a recursive change of owner would take those.

**Cost.** None.

**Tests.** `test_init_gives_the_cache_directory_to_the_service` and `test_init_refuses_a_cache_directory_with_other_users_files`.
