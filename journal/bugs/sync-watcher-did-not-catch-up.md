# `sync --watch` never retried a file, and uploaded a half-written one

**Found by** the library tester. After an outage of 5 s, the matter had 14 of 80 files for good. At the watcher's start, a growing file replaced its complete version.

**Cause.** Only a changed scan or a failed request caused another pass. The first pass compared two scans that were milliseconds apart.

**Fix.** A pass that leaves anything undone is repeated after 2 to 30 s, and any other after 5 minutes. A file must have the same size, modification time and change time in two scans with an interval between them, and after it is read.

**Cost.** The first upload starts 2 s later. An idle watcher lists the matter every 5 minutes, which the audit log records. A writer that pauses for longer than the interval still gets a partial version stored, until it continues.

**Tests.** The two `test_watch_` tests in `tests/library/test_sync_identity.py`.
