# A missing or damaged write-ahead log went unnoticed

**How it showed.** A restore from a crashed node's directory gave 20 to 27 of 30 records, without a message. A node that restarted opened such a store too, without writes that it had acknowledged.

**Cause.** SQLite's recovery stops at the first frame with a wrong salt or checksum, because a crash during a commit leaves the same bytes. The database file does not say that a log exists.

**Fix.** After each commit, the log's frame count is written directly into the header of `records.db`, in the field for a suggested cache size. Every transaction has that page in the log, with 0 in the field, so a checkpoint
resets the count, and syncs that, before the log is reused. A store with fewer valid frames is corrupt: a node sets it aside and rejoins, and a restore or merge needs `--accept-loss`.

| Rejected design | Why |
|---|---|
| An "open" marker, cleared at a clean stop | It misses a truncated or damaged log, and an empty log is valid after a checkpoint |
| Looking for valid frames after an invalid one | It misses truncation and damage to the last commit |
| The count in another file | It is lost together with the log |
| Accepting the loss if other directories are named | Nothing shows which changes the lost frames had |

**Cost.** One write of 4 bytes for each commit, and one sync for each checkpoint.

**Limits.** Release 0.3.0 synced only the first count after a checkpoint; see [the later fix](damaged-end-of-the-log.md).
Releases up to 0.2.4 wrote no count.

**Tests.** `LogOwnershipTest` and `test_missing_write_ahead_log_is_refused_and_set_aside`.
