# A mass deletion sent the calibration documents in every exchange

**Found by** the tester of [the first fix](mass-deletion-stops-cluster.md). Five nodes at 20 Mbit/s stored 510 KB of calibration documents. While one person's 12,000 records were deleted, 25 of another's 155 requests got 503, and 26 of 125 in a repeat. Without the documents, none did.

**Cause.** An exchange left out only the known markers. Each new marker in a setting's bucket made every peer send that setting again, and likewise for the keys.

**Fix.** Known registry entries are left out too. A node that has dropped registry entries since the previous exchange began compares in full. The same run then had no failure in 146 requests, although the slowest took 3.9 s on a loaded host.

**Cost.** None.

**Test.** `CatalogSyncTest.NewMarkersDoNotSendTheRegistryAgain`. No test isolates the comparison after a drop.
