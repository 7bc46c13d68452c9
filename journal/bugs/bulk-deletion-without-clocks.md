# A bulk deletion missed records because it compared clocks

**How it showed.** A record on absent machines returned after "Delete all" if the wall clocks had been set back, or if a crash of all nodes had lost up to 60 s of cluster time. Responses with `store: false` were exempt.

**Cause.** The marker covered records that were earlier by setting version, cluster time and a majority's wall clocks. Four earlier fixes had each added a condition, and each clock can move back.

| Design | Result |
|---|---|
| Save cluster time every 0.5 s | Fixes only the crash |
| A counter for each person, which a deletion raises | Not built. After an unnoticed rollback, new records have the old value, and the returning marker erases them |
| A random ID for each person, which a deletion replaces | Not built. The first guess was that this suffices, but the rollback restores the old ID too |
| Records list the processes of the majority that checked their key | Not built. Emptied disks and removals lose the process that two majorities share |
| A random ID that exists only in one gateway's memory, and is registered with a majority | Chosen: an observed-remove set. No disk holds the current ID, so no rollback revives it |

**Fix.** See [bulk deletion](../../docs/internals/replication.md#bulk-deletion). A gateway that does not restart can still serve with a rolled-back majority, so any change of its connections ends its generations.
The sampling of clocks and the page's second pass by ID are gone. Schema 5 has the tables of 4; it keeps 0.2.4 from writing records without a generation, which an earlier marker would cover.

**Failed fix.** To cover a survivor of a restore, a deletion first marked every record of a predecessor cluster. But a trial restore can be merged back, and its marker would then have erased the predecessor's future records.
Two histories exchange no message that could order them, so between them a marker ends at its wall-clock time. Limiting only the predecessor's marker was not enough:
the backup also has the entries of generations that are still open.

**Cost.** 24 bytes in a record; one catalog entry and up to two markers for each generation. A generation's first token waits for one majority write, which starts with the prefill. So it also waits while a majority's disks hang. Waiting until they counted as failed gave 503 for 5 s, so after 1.2 s the entry in a majority's memory is enough, as it is on failed disks.
On three nodes of one busy host with `random:tiny`, the first request after a deletion took 0.7 to 1.6 ms longer than the second (medians of 30, three runs).

That wait was first longer in two cases. The write did not count a store that was catching up, although it reads nothing from it, so one emptied and one hung disk of three delayed the token.
And if the write itself found a majority's disks full, it was repeated for 3 s before those counted as failed. `RecordWriterTest` has both.
A new person's first request, just after the fault, on five nodes of one host with `random:tiny` and a 4 s deadline (one trial each):

| Three of five disks | 0.2.4 | First fix | Now |
|---|---|---|---|
| Full | 0.02 s | 3.06 s | 0.07 s |
| Hang in `fsync` | 0.04 s | 503 `busy` | 503 `busy` |

The second case was fixed by the timeout of 1.2 s. At first that was rejected: a shorter timeout would count a slow disk as failed, and so deliver records whose entry is only in memory.

**Limits.** An undelivered record of a gateway that was cut off between the check of its key and that write is not covered. Nor is a generation that the whole majority lost in an unnoticed rollback.
If a clock has ever been ahead, a trial restore's deletion covers its predecessor's records up to that time when the two are merged. See [the later fixes](bulk-deletion-after-hung-disks-and-fast-clocks.md).

**Tests.** `conversation_deletion_test.cc`, and `test_bulk_deletion_covers_an_unstored_response`. That one and `EmptyIdErasesAnAbsentRecordAfterAllClocksWereSetBack` were expected failures.
