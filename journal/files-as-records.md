# Files as records

**Problem.** Each document had to be attached to each conversation again, and a colleague could open nothing. Files need the guarantees of records, and
an office has about 10,000. A second replication protocol would need its own repair, removal, backup, restore and erasure.

## Options

Only the chosen design was built. The others' sizes are estimates.

| Question | Rejected | Chosen |
|---|---|---|
| Where a file is | One record of up to 32 MiB: one message holds up a connection, and records above 512 KiB are not repaired in batches | Parts of 256 KiB, and a manifest |
| Where the list of files is | The catalog: about 5 MB for 10,000 files, in a registry that is rewritten whenever a value changes | The manifests, through the lists of records |
| How a node learns of changes | A list for each request takes 1.3 s. A version for each matter costs that after each upload. Lists since a time depend on clocks | One log of 64 changes for each node, in the catalog |
| The parts of an interrupted upload | A sweep of parts without a manifest would also mark a file whose manifest was lost with three disks, which no merge could then bring back | Each node logs its running writes, and ends them after a restart |
| An upload that is attached to a matter | A reference needs counts, and a purge of the uploader would empty the matter | A copy, at twice the space |
| Erasing contexts | All of the matter's: each deletion discards the work on every other file | Tags on a span's owners |
| Erasing a matter | A tombstone wins every merge, and would erase what a restored cluster has added | An empty value |
| A list's cursor | The position of a random ID fails in the SDK's usual loop, which deletes while it lists | IDs that sort by time |

## Measurements

One run, with three `random:tiny` nodes and the client on three cores of a busy host, and without the search index. The files were 10,000 variants of text contracts from
CUAD (The Atticus Project, CC BY 4.0), 525 MB together. Requests are medians of 21, with the maximum in parentheses. `GET /v1/me` took 4.0 ms.

| Step | Result |
|---|---|
| `seqsplit sync`; the same again | 469 s; 1.5 s. Starting the converter takes 45 ms a file |
| The whole catalog afterwards | 18 entries, 19 kB |
| `records.db` | 1.1 GB, because a text file is stored as bytes and as text |
| The matter's first use after a restart | 1.3 s, and 14 MB of memory |
| The matter with its file counts; the same after an upload through another node | 9.3 ms (18); 25 ms |
| A file's description; its text | 4.7 ms (8.9); 9.5 ms (15) |
| One upload of 40 kB | 114 ms (1,124) |
| Backup | 8.9 s |
| Erasing the matter | 34 s for all but 1,000 of its records, and 75 more catalog entries. The slowest short answer meanwhile took 0.48 s. The database file does not shrink |

## Uploads beside questions

Three nodes of the 350M model and the client shared three cores. A prompt of 1,500 bytes was sent a second after each answer, with a deadline of 10 s, while 1,000 contracts were synced. Each row is one run.

| Load | First token, median and maximum | Longest gap between tokens | Sync |
|---|---|---|---|
| None, 10 requests | 0.51 s, 0.69 s | 0.07 s | |
| Conversions at normal priority, without the search index, 15 requests | 1.70 s, 2.49 s | 0.16 s | 50 s |
| The same with the index, 14 requests | 1.96 s, 2.63 s | 0.49 s | 62 s |
| Conversions at nice 19, with the index, 36 requests | 0.78 s, 1.31 s | 0.30 s | 105 s |

The first guess was that the index caused the delay. The cause was that compute threads run at nice 2, so a converter at 0 took precedence over them. No request was late in any run.

## Faults

`tests/library/test_library_faults.py` records uploads, deletions, changes of members and reads on five nodes. Seeds 1 to 3 with 32 faults each (partitions, kills of one, two
and all nodes, pauses and emptied disks) gave 934 files and memberships and 92,859 observations. None contradicted a confirmed change, and deleting the listed files left no record.

## Limits

- The scheduler's fair share counts a matter's conversations as one person's.
- A private question about a matter's file is cached in the matter's scope, so a member who guesses its words can confirm them from `cached_tokens`, as in a group.
- An unconfirmed upload whose node stays down can be listed by only some nodes for up to an hour.
- A request that read a file just before its deletion can cache its context afterwards. That lasts until its record is deleted, or for an hour without use.
