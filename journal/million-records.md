# A million records

**Problem.** With a million records a node took 31 s to start and 828 MB. An emptied disk refilled at a few hundred records a second, and a restart of 30 s made 23,000 needless copies.

**Method.** `fill_stores` multiplied 20 real records of 4.5 kB and 128 tokens, without idempotency keys. Starts are of one of three nodes with a million records each, in tmpfs, until it has a lease.
Refills and restarts are of one of five nodes with 200,000 records in all, on one disk. All nodes shared four cores of a host with a load of 50 to 140 on 32. Each figure is one run, or two where two are given.

## The index

| Option | Result |
|---|---|
| SQLite indexes on owner, key and conversation | Not built. SQLite leaves copies of moved rows, so these hashes would outlast a record's erasure. Each commit would write up to five more pages |
| Summaries on disk, read on demand | Not built. The core must not block, so key votes, lists, expiry, audits and four scans would become asynchronous, and would stop with a hung disk |
| **The same summaries in memory, packed** | Chosen. No protocol and no stored format changes |

Locations and all fields that records share are interned. The rest are varints in pages of 64 slots, and the indexes are sorted blocks of 8-byte entries. A field that is added later is interned by default,
and a test sets every field by reflection.

| Change | Start | Resident memory, of which 32 MB are mapped files |
|---|---|---|
| Before | 32.1 and 30.9 s | 828 MB |
| Packed summaries, indexed by sorting | 11.1 and 11.0 s | 171 MB |
| OpenSSL's algorithms fetched once, a first pass that skips the summaries, and an ID prefix in the index (measured together) | 7.5 s under a profiler, 5.9 s | 173 MB |

The goal was 5 s and 100 MB. The encryption keys take 32 MB. Reading them on demand would make a read error look like an erased key unless every caller changes, so they stay. The start is now flat:
30% decrypts and parses rows, 15% packs, 14% checks keys and 24% indexes. A start from a cold disk was not measured.

## Restarts

Delaying every repair would slow the small clusters for which it is cheap. So a scan schedules 256 repairs as before, and the rest wait 5 minutes if they have two live copies. The price is that most
records of a dead machine have two copies for that long. Last copies never wait. The backlog holds slot numbers, where each repair had two tree nodes that every catalog exchange walked.

A stop of 30 s caused 22,996 copies and 104 s of CPU on the other four nodes before, and 449 copies and 18 s with all changes of this entry.

## Refills

| Change | Copies a second | Slowest list or key check meanwhile |
|---|---|---|
| Before | 549 | 1.9 s |
| Packed index, backlog, and one assigned holder for each record | 933 | 0.09 s |
| Batches | 1,659 | 0.08 s |
| Scans in the order of IDs, and the faster index | 1,758 and 2,278; about 2,700 while copying | 0.25 s |
| The same with a million records on three nodes in tmpfs: 275 s | 3,633 | 3.4 s, at a host load of 200 |

That is about 95 Mbit/s of these small records, so the goal of half a link is met only up to 190 Mbit/s. The CPU is the limit: the receiver spends 0.2 ms on a record, two thirds of it in its store.
The first two rows are from the first 40 and 30 s of a refill, and the later runs had 3,000 surplus copies from interrupted ones.

A repair took about 21 messages, and three event loops validated each token by reflection. Copying ranges of the database file would be faster, but each store has its own keys and its own subset of records.
A batch keeps the steps of a single repair and replaces only the lookup, by the stored locations. The release of copies never relied on a lookup being recent, so its argument still holds.

A restore now gives each copy the founder as its location, so it is replicated in batches: 200,000 records reached two joined nodes in 48 s, in tmpfs. The earlier figure, on three cores, was 334 s.

## Backups

A backup does not use batches: it has to merge the summaries of all stores, and its pages and archive hold parsed tokens. Validating tokens without reflection cut a backup of the five nodes from 58 s to 48 and 54 s.
The answering node still uses 0.9 of a core.

## Checks

The simulator had no violation in 300 seeds with the packed index, 200 with the backlog, 600 with batches and 400 with ordered scans. Its runs have too few records for a backlog, so 300 more seeds ran on a build
that puts every repair there and defers for 5 s. Keyed records were not measured at this scale; an emptied store still gets their votes 16 at a time.

## What went wrong

- Two holders that repaired one record at once caused 20 to 35 lookups in 1,500 records. I blamed a stale schedule, which was only part of it: the event of the losing write erased the winner's locations from memory.
- Scanning in the order of slots reads the sender's disk in order, but writes four of the receiver's indexes at random. The receiver is the limit, so scans follow the IDs.
