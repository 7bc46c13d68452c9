# Restoring into a new cluster, and merging survivors

## Problem

A restore put each node's copy back under the old cluster ID. Two histories then had one ID, both could serve, and their catalogs merged on contact. A survivor could remove the restored nodes again, and so undo
revocations and deletions that they had confirmed. Ten mechanisms each covered one order of events.

## Decision

As in etcd, a restore creates a new cluster offline. Unlike etcd's, our stores differ from each other, and a survivor can have the only copy of a revocation, so there is also `seqsplit merge`.
Both turn their inputs into the same batches and apply the same [rules](../docs/internals/restores.md).

### Ordering two histories

| Option | Result |
|---|---|
| Start cluster time at the backup's plus the wall time since | It orders everything, but a backup older than the retention period restores as empty. Rejected on paper |
| Keep the version offset of 0.2.4, the Unix time of the restore | Versions are offset plus cluster time. A later restore from an older archive then has lower versions than an earlier restore, and an old cluster that keeps running overtakes the new one. Rejected on paper |
| A restore version of about the Unix time, with earlier clusters' versions capped below it | Chosen. After the cap, the catalog's ordinary merge does the rest. Capped entries tie, which needs an already restored cluster that kept running beside its successor |

"The union of deletions" was wrong as first stated. A conversation's marker covers future records, so a survivor would have deleted turns that the new cluster had confirmed. Merged markers therefore carry the cap too.
A purge has the same conflict: a survivor that had purged the first admin would have locked out the new admin key. So a purge spares a person whose key a later cluster confirmed or changed. Sparing only those
with a new key [lost confirmed records](bugs/restore-and-merge-gaps.md).

### Reading directories

The importer opens a temporary copy with the node's own store code. Reading in place would need a second reader for four schemas and for the write-ahead log. In-place upgrades need `legacy_tables` anyway, so it stays in `store/`,
and the importer has no format code. The cost is disk space for the copies. Corrupt copies are salvaged row by row; SQLite's recovery extension is not in Debian's library.

### Writing a merged record

Storing it on the receiving node and leaving the rest to repair is less code. But in a cluster of six, half of a survivor's records would get a fourth copy, and surplus copies are released at ten a second.
So the node looks each record up first, and writes only what is absent or shorter.

## Speed

Records have a prompt of 600 characters and 128 tokens, about 4.5 kB on disk; `tools/fill_stores` multiplied 20 real ones. All processes shared three cores of a host with a load of 28 to 70 on 32, and each figure is one run.

| Change | Before | After |
|---|---|---|
| Reading the next batch while one is written, and moving records instead of copying them; one directory of 20,000 | 8.7 and 9.5 s | 5.0 s |
| That, and verifying three inputs at once; three directories of 200,000 | 197 s, 328 MB | 87 s, 638 MB |
| Up to 64 repairs at once instead of 4 | 175 records/s (of 200,000) | 360 and 380/s (of 20,000) |
| Polling the running repairs once for every quarter of their number of inputs | 360 and 380/s | 600/s (of either) |

The restored founder has the only copy of each record, and ordinary repair makes the others. I expected disk syncs to limit that, but with a wider window the founder's event loop did, because every input polled every repair.
The window grows only while repairs take under 100 ms, so slow links and large records keep 4. The founder now spends 1.5 ms of CPU on a record; a quarter of an earlier profile was allocation. Going further needs a transfer of many
records in one message, without a lookup of each. Short chats took at most 0.11 s during the replication.

## A failure

Rotations stopped opening earlier records by default at the same time as restores began to rotate the first admin's key. The restored cluster then listed no records. The restore now makes an explicit handover.
