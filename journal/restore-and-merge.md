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
A purge has the same conflict: a survivor that had purged the first admin would have locked out the new admin key. So a purge spares a person whom a later cluster gave a key. For anybody else it stays whole, because
their key is gone and nobody could read or delete the spared records.

### Reading directories

The importer opens a temporary copy with the node's own store code. Reading in place would need a second reader for four schemas and for the write-ahead log. In-place upgrades need `legacy_tables` anyway, so it stays in `store/`,
and the importer has no format code. The cost is disk space for the copies. Corrupt copies are salvaged row by row; SQLite's recovery extension is not in Debian's library.

### Writing a merged record

Storing it on the receiving node and leaving the rest to repair is less code. But in a cluster of six, half of a survivor's records would get a fourth copy, and surplus copies are released at ten a second.
So the node looks each record up first, and writes only what is absent or shorter.
