# A store that failed to load was still written

**Found by** the storage tester, with one flipped bit in a catalog row. One transient read error had the same effect.

**How it showed.** The node logged that it stops storing. After its next restart it voted, and together with a node that had missed
a revocation it accepted the revoked key and an old accuracy floor.

**Cause.** A database that could not be opened failed every command, but one that opened and then failed to load did not. Its node
started with an empty catalog, merged a stale peer's, and saved that over its own rows, the damaged one included. The store then
loaded without an error.

**Fix.** `RecordStore::LoadSnapshot` makes its failure permanent for the process. The files keep every change that the node ever
acknowledged. If a later start loads them, the node is like one that was off. If the operator moves them aside, the new store catches up before it votes.

**Cost.** None.

**Test.** `RecordStoreTest.StoreThatFailedToLoadIsNeverWritten`.
