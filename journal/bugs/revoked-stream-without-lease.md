# A node without a lease kept streaming to a revoked key

**Found by** the tester of client histories.

**How it showed.** A node that reached one of four peers learned a revocation from it, and still delivered the rest of that key's stream.

**Cause.** An open request read its key's entry under the lease, and ignored the failure of that read so that streams survive a partition.

**Fix.** It reads the entry that the node last learned. A revocation is never undone, so acting on one needs no majority.

**Cost.** None.

**Test.** `EndsAnOpenStreamWithoutALeaseWhenItsKeyIsRevoked`.
