# Two markers of one millisecond kept every new store unrestored

**Found by** the simulator: seed 7775, one of 10,000, ended with "n5 is not restored".

**Cause.** Two nodes wrote a `KEY_DELETION` marker for one key in the same millisecond of cluster time, with wall clocks 1 ms apart. The catalog's order ignored `record_created_unix_ms`, `retention_ms` and the flags,
so each node kept the marker that it got first. The digests cover every field, and a peer reports its repairs only to a node with an equal digest. So until the marker expired, after twice the retention period,
no joining or emptied store was restored, no removal was repaired, and requests pulled the catalogs again. Release 0.3.0 has the same order.

**Wrong guess.** A regression of the last changes, because the seed had passed before them. They only changed its schedule.

**Fix.** The order is total. Among entries of equal precedence, the one that expires later wins, and then the greater encoding, which covers every present and future field. Catalogs that already differ converge once their nodes are upgraded.

**Cost.** An entry that a node already has is serialized twice when it arrives again.

**Test.** `CatalogSyncTest.MarkersWithEqualVersionsConvergeAndAnEmptiedStoreIsRestored`, for four fields.
