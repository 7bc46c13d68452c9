# `init` accepted a directory that the service cannot write

**Found by** the code reviewer, as a lead. `init --data-dir /home/data` succeeded, but the unit makes `/home` read-only. Under `/tmp`, the service would see an empty directory.

**Cause.** The command checked the paths that the service reads, and not those that it writes.

**Fix.** For the packaged service, `init` and `join` refuse the directories that systemd.exec(5) lists for the unit's `ProtectHome`, `ProtectSystem` and `PrivateTmp`, after resolving links.

**Cost.** A drop-in with `ReadWritePaths` is not recognised; a bind mount under `/srv` works.

**Test.** `test_init_refuses_a_directory_that_the_service_cannot_write`. It does not run systemd.
