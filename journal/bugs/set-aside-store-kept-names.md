# A set-aside store kept names, and the key of a record with a corrupt summary

**Found by** the review of [the erasure in set-aside stores](deletions-missed-set-aside-stores.md), which listed both as limits.

**How it showed.** After a matter's deletion or a person's purge, `grep` still found the name in `set-aside/TIME/records.db`.

**Cause.** The registry is not encrypted, and the erasure wrote only the key file. A key was found only through its record's summary.

The store can be corrupt and the only copy, so a merge must take the same from it afterwards.

| Option for the names | Result |
|---|---|
| `UPDATE` through SQLite | Replays or discards the log, and follows corrupt pointers and free lists |
| Replace the store with its salvaged copy | Needs twice the space, and makes a transient read error permanent |
| Overwrite only the names' bytes | The row then fails its checksum, so an intact store would need `--accept-loss` |
| Overwrite the row's exact bytes with a row of the same size and its checksum | Chosen. It writes only where it has just read the old row |

| Option for the keys | Result |
|---|---|
| Erase each key that no intact summary refers to | Destroys live records if the log was only left behind in a copy, or the read error was transient |
| Parse the corrupt summary | Fails if its page is lost, and its fields cannot be trusted |
| Decrypt the start of the record's header with each unreferenced key | Chosen. The header has a checksum, and states the owner, the conversation and the time |

**Fix.** `OverwriteRegistryValues` and `StoreTables::VisitKeysOfHeaders`. The live catalog's purge marker decides, as in a merge. A redacted entry keeps its version and all other fields.

**What the tester of this fix found.** The store lacks the purge, so its merge into a restored cluster that had continued the matter emptied the name there. A matter's redacted entry now never replaces a complete one (`test_redacted_matter_and_person_keep_their_names_in_a_restored_cluster`). Resetting the settings' times instead would not cover entries of 0.3.0, which have none. A cluster that lacks the matter or person gets them without a name.

**Cost.** A scan of the registry and of the listed metadata in each pass, and one read of the whole file after a purge. Nothing without a set-aside store.

**Limits.**

- A name stays if its own row is corrupt or unreachable, is in the write-ahead log, or has one of the 1 in 65,536 checksums that SQLite stores in fewer bytes. The log has a registry row only if the node stopped between its commit and the checkpoint that follows at once.
- Audit entries that were not yet in a segment stay, compressed.
- A key stays if the header or the listed metadata is corrupt too, or beyond a million trial decryptions. A bulk deletion does not reach a record without a summary, because the summary has its generation; its expiry does.
- A crash between the writes of a row that spans pages leaves that row with a wrong checksum. The merge then needs `--accept-loss`, and loses only that purged entry.

**Wrong guess.** The first test corrupted two summaries in the file of a killed node, and passed without the fix, because the log had a later copy of their page.

**Tests.** `tests/operations/test_set_aside_erasure.py`, `RegistryOverwriteTest` and `RecordKeyErasureTest`. The corrupt row has an expected failure in `tests/known_bugs/test_known_stale_state.py`.

**What a later tester found.** A restored cluster lacked both a person's key rotation and their purge. The redacted entry of the new key then emptied the person's name, because the repair above guarded only matters.
`RestoreRedactedNames` now fills the empty name of a key from any key of that person, in the cluster or the input, and likewise a directory username and a program key's name.
It also revises the cluster's own entries, because a restore reads the set-aside store before an earlier archive. It tests for an empty name and not for the padding, which a merge drops.
It costs one more parse of the keys and credential slots for each input. The test above covers a merge and a restore, and failed with an empty name before the fix.
