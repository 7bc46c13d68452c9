# Deletions and retention did not reach a set-aside store

**Found by** a review of the manual, which stated it as a limit. A corrupt or outdated store kept every record with its key until an admin deleted the directory.

**Cause.** No node opened such a store, so that nothing could damage the only copy of a record.

| Option | Result |
|---|---|
| Delete the directory after the retention period | A matter's files never expire, and the store can have their only copy |
| Merge it automatically | A corrupt store needs `--accept-loss`, which is the admin's decision |
| Open it as a store, and delete rows | Replays or discards its log, and writes to a corrupt file |
| Scan a copy, as a merge does | Doubles the space on a disk that may be full |
| Read the database without writing, and overwrite only the keys | Chosen |

**Fix.** A thread of the node reads the intact summaries, and overwrites the key of each record that the live catalog has erased or that has expired. A merge omits exactly those, so it loses nothing. The slot gets the mark of a failed deletion, or a merge would report the record as lost.

**Cost.** A scan of the summaries, for at most 2% of the time unless it takes over 12 s. Nothing without a set-aside store.

**Limits.** A store without a key file keeps its records. Names, and records without a summary, needed [another fix](set-aside-store-kept-names.md).

**Test.** `tests/operations/test_set_aside_erasure.py`.
