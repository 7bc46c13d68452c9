# Bounded disk use: short retention, token blocks and surplus copies

## Problem

In an hour of faults on six machines, a node's data directory grew from 126 to 597 MB, for 4.4 M tokens
in 5,012 responses. There were three causes: no record could expire within a day, a token took 130 bytes,
and every absence of a node added copies that nothing removed.

## Token rows

A token had a row of its own. Its 37-byte response ID was stored twice, in the row and in the index,
around about 19 bytes of content.

| Option | Against |
|---|---|
| A table without row IDs, or integer record keys | Still a key and a checksum for each token, and a rewrite of every stored row |
| Pack a record when it closes | Writes each token twice, and a crashed gateway closes nothing |
| Rows of 32 tokens, the last one rewritten in place (chosen) | An append parses and writes up to 32 tokens |

Each summary says how its rows are laid out, so old copies are read and extended as they are. A migration at
the start would have needed free space for a second copy of the table.

| 48 responses of 880 tokens, 16 at a time, on three nodes of `random:tiny` | `records.db` for each token |
|---|---|
| One token in a row | 130 bytes |
| 32 tokens in a row | 25 bytes |

## A retention period of minutes

Accepting a fraction of a day was one line. Three other things had relied on the period being long.

- **A response could expire while it generated.** Writes now carry an activity time, which an idle open
  response renews with an empty write. Repairs and reads copy that time and never advance it.
- **A marker outlived its record only because the record's end was fixed.** With renewal, one side of a
  partition can keep a record open that the other side has deleted, until the marker is gone. So renewal ends
  at the marker's lifetime, and that is at least a day. The floor also keeps a marker when a lagging cluster time
  jumps forward by minutes.
- **One expired copy was taken for the record's expiry.** It gave a 404 without a quorum, stopped the response's
  jobs on that node, and erased the document from every cache. But a replica that the gateway has replaced expires
  first. An expired copy now counts as no copy, and unused spans have the retention period as their own limit.

A response that streamed for 100 s with a period of 60 s was whole 55 s after its last token, and 404 after 64 s.

The entries of revoked keys stay. Without one, a node that was away, or an `initial_api_key_file`, would bring
the key back.

## Surplus copies

Erasing a copy can go wrong in three ways.

1. Two nodes each erase their copy because the other has one.
2. A holder's list of locations still names an erased copy. It then sees three replicas, repairs nothing, and
   reports an emptied disk as restored.
3. A lookup's replies are not simultaneous. The new holders reply before they have the record and the old ones
   after they erased it, which is a 404 with every node answering.

The options were compared on paper.

| Option | Against |
|---|---|
| A fixed rank of nodes for each record; a holder erases once three better ones confirm | Solves only the first. A delayed list undoes any correction of the second |
| Wait longer than a lookup between the confirmation and the erasure | Solves the third only by a timing assumption |
| Ignore the lists during a restoration | Every holder would look up every record |
| A generation number that keepers sync first, and a summary in place of the copy (chosen) | One more small write to each keeper for each repair |

Raising a generation clears the store's list, and lists of a lower generation are ignored from then on. That
solves the second. The summary's length solves the third. `specs/release.pml` checks all three, and fails
without any one of five conditions.

A node that returns cannot see that it is surplus, because all stores of its old list are alive. I first meant
to have it ask those stores. But after a partition the two lists can be disjoint, so the keepers tell every
unlisted store instead. Only repaired records are announced, so a cluster without faults sends nothing.

My first planted bug for the simulator, "a keeper releases its copy too", was never caught, because it was no
bug: a keeper has the update's generation, so it refuses. The simulator now checks at each release that three
machines hold the record, which does catch a release with two keepers.

## Result

Five nodes of `random:tiny` on four shared processors, a period of 60 s, and 2.8 responses of 200 tokens a second.
Every 20 s the next node was killed for 7 s. About 170 records were within the period.

| Time | Responses | Copies on all nodes | Largest `records.db` |
|---|---|---|---|
| 60 s | 173 | 519 | 0.86 MB |
| 120 s | 337 | 492 | 1.20 MB |
| 180 s | 502 | 495 | 1.24 MB |
| 240 s | 672 | 512 | 1.28 MB |
| 300 s | 842 | 513 | 1.28 MB |

The write-ahead log added up to 4.1 MB until the first erasure, and at most 0.5 MB afterwards. 65 s after the
load, no node held a record. In a rolling upgrade of five nodes from release 0.1.0, every record was read through
every node after each step, and 60 records had 180 copies 3 s after the last one.

## Not fixed: an emptied node without a seed

Such a node and a new one form a second cluster, and each cluster answers 404 for the other's records. No default
can refuse this. The two nodes have the same options, the same empty disks and the same messages as the first two
nodes of a real new cluster, which has to start and to answer 404.

| Option | Against |
|---|---|
| Require a flag or `init` for a first start | Breaks `serve` without a seed, as documented. A flag that stays in the configuration protects nothing |
| Keep evidence outside the data directory | The service may write nowhere else, and a replaced disk takes both |
| A cluster ID in each response ID | Stored IDs have none, and a made-up ID must still get 404 |

`init` and `join` keep the secret in the data directory, so an emptied node of theirs refuses to start until
`join` gives it a seed. The limit is left for a `secret_file` elsewhere.
