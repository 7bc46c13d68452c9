# A hung disk was never detected, and one read error was permanent

**Found by** the storage tester, with a frozen file system and with injected read errors. The frozen node kept its storage duty, and each repair
waited 5 s for it. After 3 s of read errors, a node reported a corrupt database until its restart.

**Cause.** A store command had no timeout. SQLite reports `EIO` from a read as `SQLITE_CORRUPT`.

**Fix.** 5 s of ticks without an event count as a failing disk, and lookups then get their reply at once. Ticks are counted, not time,
so a paused process does not blame its disk. A batch has at most 256 commands, so a long queue is not taken for a hang. `Database` checks
`errno`; `SQLITE_FCNTL_LAST_ERRNO` is of no use, because it is never reset.

**Cost.** A disk that stalls for 5 s has its copies replaced, as does a node that is off.

**Tests.** `LocalStoreTest`, and `ReadErrorIsAnIoFailureAndNoCorruption` in `RecordStoreTest`.
