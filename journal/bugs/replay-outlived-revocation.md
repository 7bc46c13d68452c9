# A replay and a delayed rotation outlived a revocation

**How it showed.** A slow reader received the rest of a stored answer after its key was revoked. And a rotation without `expected_rotation_count` that arrived after a revocation gave the person a valid key.

**Cause.** The key was checked between the core's events, and a replay is one event. JSON replies had no check. The late rotation had the bytes of a deliberate one.

**Fix.** A stream checks after every 64 KiB, and ends with `invalid_api_key`. That check alone was not enough: it reads the registry without waiting, so the bytes after a blocked write would still go out. A late check now waits for its read.
A JSON reply cannot carry an error, so a revocation closes its connection. The rotation of a revoked key needs the count, which replaces the comparison with the count at its arrival.

**Limit.** Bytes that the kernel has already buffered still arrive.

**Tests.** `tests/api/test_revoked_replays.py` and `test_rotation_of_a_revoked_key_requires_the_expected_count`.
