# `init --restore` enabled a revoked initial key

**Found by** the operator's tester, with `--initial-api-key-file` and a backup from before the key's rotation.

**Cause.** `init` removed the [marker](copies-enabled-a-revoked-initial-key.md) as one of another cluster, but a restore continues that cluster.

**Fix.** A restore refuses a key that has a marker.

**Test.** `test_restore_refuses_a_revoked_initial_key`.
