# A paused virtual machine answered on an expired lease

**Found by** the developers, who stated it as a limit. A test that stops a node's clocks showed it.

**How it showed.** After a pause that its clocks did not count, a node accepted a revoked key for up to 4 s. It lacked the deletions of that time too.

**Cause.** The lease was the only evidence that the catalog was current, and the node measured it on its own clock.

**Fix.** After a request's last byte, `ConfirmedReads` asks the storage nodes for the digests of their catalogs, and pulls those that differ. The key is checked once
a quorum of voters is merged. A reply names the read that it answers, so one that waited in a socket during the pause confirms no later request. The handler runs after that, so it
sees the deletions too. A request that was queued or streaming before the pause preceded the revocation, and ends as before once its node has that.

**Rejected designs.** `QuorumRound` waits for each voter's disk. A plain exchange waits for the one in flight, which doubles the delay on a slow link. Ending the lease at a jump of the
wall clock covers only hosts that correct that clock first.

**What remains.** The admission of a peer and the quarantine of an emptied disk still use the lease's clock.

**Cost.** One round trip to the fastest majority for each request with a key, and at least two more while catalogs differ. It counts towards the deadline. A node that is cut off no longer
answers for the rest of its lease. With three nodes on four overloaded cores of one host, the median of 300 `GET /v1/me` rose from 1.3 to 4.1 ms.

**Tests.** `confirmed_reads_test.cc`, `test_node_whose_clocks_stopped_refuses_a_revoked_key` and `specs/lease.pml`.
