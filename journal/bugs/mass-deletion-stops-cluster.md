# Deleting 30,000 records stopped the cluster

**Found by** the core tester. One person's "Delete all" gave everybody 503 on six nodes for over 130 s, with no fault, and 1.6 GB of traffic.

**Cause.** Each record gets a deletion marker and a context erasure. Hundreds of those a second changed all 256 buckets, so every exchange sent the whole catalog, and took longer than a lease.

**Fix.** A catalog numbers its changes. An exchange names the peer's process and its count at the previous one, and gets only later entries. Catalogs that still differ 10 s after their last change are compared in full, and so is one that has dropped registry entries.
The same run then had no failed request and 0.36 GB of traffic, and took 33 s.

A wrong first version compared in full whenever nothing had changed since the previous exchange. Requests cause exchanges milliseconds apart, and markers expire without an insertion, so that would have been often.

A second version [always sent the registry](mass-deletion-resends-registry.md).

**Cost.** About 70 bytes of memory for each marker. The first exchange after a restart still sends whole buckets.

**Tests.** `CatalogSyncTest.NewMarkersDoNotSendTheEarlierOnesAgain` and `MarkersOfARestartedPeerArriveAtOnce`.
