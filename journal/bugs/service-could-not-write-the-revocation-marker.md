# Under the packaged service, copies revived a revoked initial key whose file was in /etc

**Found by** the operator's tester, with a read-only mount in place of the unit's `ProtectSystem=full`.

**Cause.** The only [marker](copies-enabled-a-revoked-initial-key.md) was beside the key's file. The service can write only in its data directory, which the copy replaces.

**Fix.** The unit has a second state directory, `/var/lib/seqsplit-revoked-keys`. A node writes a marker in both locations, and either one counts. For the service, this also covers the default key file, in the data directory.

**Rejected.** Write access to `/etc/seqsplit`: the service could then change its configuration. Not enabling a key whose directory is read-only: `keys confirm` after a move needs it.

**Limit.** A node that runs without the unit has only the marker beside the file, unless its operator creates that directory. The test imitates the unit with mounts; systemd only checked its syntax.

**Test.** `test_service_keeps_the_revocation_without_a_marker_beside_the_key`, which failed without the fix.

**Cost.** The unit has a second state directory.
