# Replication: any three replicas, found by asking everyone

## Problem

Tokens must be on two machines before delivery, while any two survivors, and both sides of a
partition, keep serving. That rules out a majority, and so a consensus log and an agreed replica set.
The options below were compared on paper unless they have numbers. Leases, joins and backups now use
[a majority](majority-for-the-catalog.md); commit 331a16c has the versions described here.

## Where a record lives

| Option | Against |
|---|---|
| A hash of the ID selects the replicas | A partition or a slow link forces other choices, so a fallback search is needed anyway |
| Every node holds every record | 30 KB to 31 nodes before the first token, and every contract on every disk |
| The writer picks any three; a reader asks all | One small message to each node for each resume |

The last was chosen. Resumes are rare, and it makes "not found" a plain counting argument: a commit is
on two machines, so the replies of all but one include it.

## Finding lost copies

| Option | Against |
|---|---|
| Holders exchange record lists or digests | Traffic grows with the records, and three holders' sets always differ |
| Each copy lists the stores (node and disk ID) that have the whole record | The list is one more write for each record |

With the list, a holder decides locally. An idle cluster of 32 nodes sends 1,750 bytes a second for
each node, all of it catalog exchanges, and a restart of all 32 causes no lookup
(`IdleTrafficOf32NodesIsSmallAndIndependentOfRecords`). Repair is the resume procedure on
another lane, so it added no protocol.

Each change below was measured alone, on a host shared with other work.

| Change | Before | After |
|---|---|---|
| Re-evaluating 100,000 records in steps of 1,000 a tick: longest tick after a start | 850 ms | 21 ms |
| The same: longest tick after a peer's crash | 329 ms | 7 ms |
| Polling only the writers that have news: CPU for one token on all six nodes, 25 open records | 88 µs | 68 µs |
| The same, 100 open records | 248 µs | 116 µs |
| No grace period for a disk that is known to be replaced: emptying four real nodes in turn | 20.2 s | 6.4 s |

I had assumed that a full scan was harmless because it only reads memory. At 850 ms it was longer than
the 800 ms after which peers declare a node dead.

## Repair under load

With 26 sessions generating, restoring an emptied disk took 19 to 67 s, against 0.6 s when idle, and
emptying six disks within 65 s lost 680 of 1,009 records. Repair used the background lane, on the theory
that it is not urgent. That lane is one queue for each peer, and the crash that empties a disk also fills it
with new standby copies. A repair's lookup waits for a reply from every storage node, so one occupied queue
among ten held each of the four repair slots for the lookup's 5 s timeout. The other suspect, slots that wait
30 s for the crashed process, was wrong: a changed connection epoch repeats the request.

| Option | Against |
|---|---|
| The control lane | Records would queue ahead of tokens and heartbeats on a slow link |
| The bulk lane | Rebuilds and moves fill it after the same crash |
| A priority within the background queue | The lane still yields to bulk traffic, and a frame that is being written completes first |
| A connection of its own (chosen) | One more socket for each peer and direction. It competes with a prefill for the link |

Measured with `scripts/faults table --rows empty-disk`, 26 sessions of 3,000 tokens on
`random:tiny,layers=4,kv_heads=4`, unpinned on a shared host, and links at a tenth of `office-local`'s rates so
that standby copies take seconds. Times include the process's start. Each build ran once, with three trials.

| Lane | Records on the disk | Restored after |
|---|---|---|
| Background | 20, 60, 281 | 25.0, 33.3, 19.1 s |
| Its own | 54, 21, 101 | 4.9, 4.8, 4.3 s |

An operator who replaces disks in turn waits for `/health`, so it is now 503 until the node is restored. It
is 200 if a storage node is unreachable, because restoration then cannot finish and the node can serve.

## Joins and quorums

The counting argument for "not found" needs the reader to know every possible holder. Member lists spread
by heartbeats, so a node could join through one member, commit with it, and be unknown to a quorum.

| Option | Against |
|---|---|
| Require a reply from every storage node | One dead machine blocks every cancellation and every read of an unfinished response |
| Put the member list's hash in the response ID | Later tokens and repaired copies go to nodes that joined later |
| Admit a node once two admitted nodes have synced its entry (chosen) | A node that reaches only one of several members stores nothing |

Any all-but-one quorum includes one of the two witnesses, whose reply names the new node. I first allowed
one witness in a cluster of two, so that a dead machine could be replaced without removing it. Then each of
the two can admit nodes that the other never hears of.

Removals had the same flaw. A node repeated restoration when a member left its view, which never happened
for a member that it had not seen. A store now records for which set of retired nodes it is restored, and
counts only for a reader with the same set.

## The store

One transaction takes everything that is queued. On this host's disk, the median of 200 batches was
0.20 ms for one token, 0.88 ms for one token of each of 25 records, and 0.35 ms for a 30 KB header
with its first token. Tokens had a row each then;
see [bounded-disk-use.md](bounded-disk-use.md). Erasing a record took 2.9 ms, because it truncates the write-ahead log;
`secure_delete` alone leaves the old pages there. Loading 100,000 summaries at start takes 0.43 s.

## The catalog

| Option | Against |
|---|---|
| Each node pulls each peer's change log from a cursor | Cursors are state for each pair, and a lost one means a full copy from every peer |
| One digest; if it differs, 256 bucket digests | A differing bucket is sent whole |

Digests were chosen because an exchange has no state, so a restart or an emptied disk is no special
case. They require that nodes drop expired markers at the same moment, which wall clocks cannot
provide. Cluster time (monotonic time, merged by maximum) does, and it also makes retention immune to
a clock that jumps forward. Its cost is that time with every node off does not count.

## Cancelling

A resume can use any copy, since missing tokens are generated again. A cancelled record cannot: a short
copy would retract delivered tokens. So its length needs all but one storage node. The first version
needed that quorum for every later read too, which made each stopped answer unreadable whenever two
machines were off. Now a read that reaches every storage node writes the length into the marker.
Writing it after a mere quorum was rejected: two readers can see different quorums and write different
lengths.

## Old backups

A database put back from a backup has the right disk ID and lacks records, so no holder would repair
them. Auditing the lists of record IDs at every restart would cost about 1 MB for each peer at 50,000
records (an estimate). Instead the store has a version that peers remember in memory, and a node that
starts behind it takes a new disk ID. That misses the case in which all peers restarted too.
