# An audit log that is as durable as each change

## The problem

Nothing recorded who read, shared or deleted what. At 100 entries a person and day, 500 people write 18 million a year.
A change is confirmed by a majority's catalog, also in a cluster of one machine, but a record needs two machines and about 170 bytes of memory on each holder.

## Where entries are stored

The options were compared by arithmetic, and only the last was built.

| Option | Outcome |
|---|---|
| A file on each node | Lost with that disk, while the change survives. Needs its own backup and merge |
| The catalog alone | Every node would hold gigabytes in memory |
| One record for each entry | 3 GB of summaries a year. A revocation would fail, or go unlogged, wherever records cannot be written |
| One record for each second's entries | At an office's rate, nearly as many records, and the same failure |
| **Batches in the catalog, packed into records** | Chosen. The catalog is the write-ahead log, and holds at most one segment's batches while two machines can store records |

## When a change is logged

| Option | Outcome |
|---|---|
| After the handler | A client that disconnects, or a crash, leaves a change without an entry |
| In the change's own catalog write | Atomic, but every handler and every kind of change has to carry the entry |
| A synced entry before the handler | A further round trip, and a deletion on full disks would be refused, although it is what frees them |
| **An unsynced entry before, and a synced one after** | Chosen. A confirmation already syncs the node's whole catalog, so the first entry needs no wait |

## Traps

- A backup read the records and then the catalog. A batch that moved into a segment between the two would have been in neither, so batches are exported first, and their tombstones never.
- Deleting old segments with markers would leave one permanent marker each, and trust one node's wall clock. They use the records' own expiry, which needs both clocks.
- Names are looked up before a change, because a deletion erases them. They are stored, not joined at reading: a log that forgets who a purged person was is of little use.

## Usage totals

Every node counted every gateway's requests since its own start. Saving that sum and merging by maximum counts a request twice if the saved value overtakes its summary.
So each gateway saves only its own counts. Other nodes add what they have seen since the saved value last changed, which keeps the dashboard current and corrects itself.

## Checks

[The cost](../docs/internals/audit-log.md#cost) to a first token is within the noise, and a change takes one more synced round.
`scripts/faults run` found an entry on every node for each confirmed change, while each of three nodes was killed and then cut off in turn.
A log of years was not generated, so the time of a search through one is not measured.
