# A restored node served on its old membership

**Found by** the operator's tester.

**How it showed.** A founder's backup from before the joins voted at once after `restore`, and accepted a revoked key together with a stale
node. Another backup formed a second cluster with a removed node while the real members ran.

**Cause.** A store had caught up once it had heard all peers of its own configuration, which was no peer at all. Adopting a later
configuration did not undo that. In the second case the restored node also [rejected the later joiners](members-locked-out.md).

**Fix.** Catching up always takes the 4 s quarantine, in which later members connect, and waits for every reachable node. A store that
adopts a later configuration without having accepted a decision catches up again, if its vote was indispensable for that decision, or if it
had caught up without a quorum of voters.

**Rejected design.** A new epoch for a store that catches up alone would let a restore during a partition override the running cluster.

**What remains.** If no later member can be reached, the restored node cannot tell that from the loss of all of them, and serves.

**Cost.** A lone restored or recovered node serves 4 s later.

**Tests.** The two tests of earlier memberships in `catalog_lease_test.cc`, `PeerTrustTest`, and `specs/backup.pml`.
