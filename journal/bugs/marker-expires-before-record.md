# A deleted record returned from a node with a stopped wall clock

**Found by** the storage tester. The node came back after three days with its shutdown time, and served five deleted records.

**Cause.** A marker expired by cluster time alone, and a record only if its holder's wall clock agreed.

**Fix.** Nodes pass on the latest time that any wall clock has shown, as they do cluster time. A marker is dropped only when both are past its lifetime, and a
record has then expired on every node, whatever its own clock says.

**Rejected.** Expiring the record by cluster time alone erases new records when a node returns whose cluster time is far ahead. Keeping markers until every member
has seen them lets one dead machine grow the catalog without bound.

**Cost.** After a wall clock was once far ahead, the limit of two retention periods rests on cluster time alone.

**Tests.** `RetentionTest.NodeWithAStoppedWallClockRevivesNoDeletedRecord` and `MarkerStaysWhileEveryWallClockIsStopped`.
