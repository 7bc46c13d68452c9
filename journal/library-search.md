# Searching the library

## Problem

An office files up to 10,000 contracts, 500 MB of text, and expects passages in 300 ms. The ranking of one document keeps 6 MB of token embeddings and takes 1.7 CPU seconds, so it can only be a second stage.
The index must hold no term on disk, forget an erased file, and show a person nothing of other matters.

## The first stage

| Option | Result |
|---|---|
| One FTS5 table with its `bm25()` | Its frequencies count every matter. A person who files one word and watches its score learns how often others have it. Not built |
| FTS5 on disk | Terms are plain text there. Encryption needs a VFS of our own, and SQLite 3.40 keeps deleted terms until a merge. Not built |
| FTS5 in memory with `detail=none`, as posting lists for our own BM25 (chosen) | Frequencies count only the searched files. Each start rebuilds it |

A table without content cannot delete a row without its old text, which an erasure has destroyed. So a matter has shards of about 150 contracts, and an erasure indexes one shard's other files again.
`detail=none` has no frequencies, so a repeated term is stored a second time with a suffix.

The weights were fitted on 28 of 55 CUAD contracts; [the docs](../docs/internals/search.md) have the other 27. Here the query is a party's name and a question, over all 55, and the figures count evidence among the first 8:

| Weight of a term anywhere in the file | Clauses, of 176 | Lookups, of 108 |
|---|---|---|
| 0, which is plain BM25 | 35 | 49 |
| 1 | 60 | 72 |
| 2 | 85 | 78 |
| 3 (chosen) | 93 | 80 |
| 4 | 92 | 80 |

A clause seldom names its party, so this one term gains more than the encoder. BM25's length weight, from 0.2 to 0.75, moved at most three questions.

## The second stage

Each row is a listwise logistic fit over 32 candidates. The last columns count evidence in first position, within one contract.

| Signals | Loss | Clauses, of 216 | Lookups, of 135 | Paraphrases, of 27 |
|---|---|---|---|---|
| First stage alone | | 89 | 64 | 0 |
| Cosine | 2.24 | 70 | 83 | 5 |
| Each query token's best match | 2.35 | 74 | 72 | 6 |
| First stage and cosine (chosen) | 2.15 | 80 | 81 | 3 |
| And token matches | 2.14 | 83 | 81 | 4 |
| And pairs of words, with a negative weight | 2.05 | 82 | 79 | 4 |

Token matches carry the ranking of sentences, and were expected to here. They added nothing, and were removed. CUAD's clause questions use the clauses' own words, so the encoder loses there.
With 64 candidates, paraphrases among the first 8 rose from 8 to 10 and nothing else moved, for twice the time.

The first stage is the limit for paraphrases: only 9 of 27 have their evidence among its 32. So a search of up to 160 passages embeds them all.

## Latency

The first version took a median of 450 ms with 10,000 contracts, and 764 ms at the 95th percentile. The encoder was expected to dominate, but a search by words alone took 295 and 508 ms: a CUAD question has many common terms,
and SQLite's virtual machine returns each posting. Four threads over the shards cut the first stage from 231 to 87 ms, and from 435 to 153 ms, in alternating calls with equal results.
Decoding the posting lists without SQL, or skipping the commonest terms, is not tried.
