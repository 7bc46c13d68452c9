# Deleted text stayed in records.db

**Found by** the storage tester and the reviewer. After thousands of deletions, a few prompts and tokens of deleted records were still
in `records.db`. On a full disk all of them stayed in the write-ahead log.

**Cause.** `secure_delete` overwrites a deleted cell, but not the copies that rebalancing has left in the unused part of live pages. A
checkpoint on a full disk fails, and that was ignored.

**Fix.** Schema 4 encrypts each copy with its own key, and [erasure overwrites the key](../../docs/internals/replication.md#erasure) at a
fixed offset of a second file. The upgrade moves the records to new tables and drops the old ones. `VACUUM` after deletions was rejected
because it rewrites gigabytes, and zeroing pages in a VFS because it depends on their layout and fails on a full disk.
Replaced registry values, such as calibration documents, stayed in the same way. Their table is small, so a replacement rewrites it.

**Cost.** A backup needs `records.db-keys`. A batch with an erasure has one more sync. The first start rewrites every record once.
A search of the files for a kept record's text finds nothing either, so tests search for its key.

**Tests.** `RecordErasureTest`. Its upgrade test first shows that the same 3,000 writes and 2,250 deletions leave text in schema 3.
`tests/backups/test_upgrade.py` opens archives of three schemas.
