# A removed machine rejoined through a stale member

**Found by** the operator's tester, as an escalation of a limit that the journal knew.

**How it showed.** A member was off during a removal and started first. The removed machine ran its old join command under a new
name. When the others started, the stale member passed the removal entry, with the new secret, on to it, and it became a voter.

**Cause.** Whoever proved the newest secret that a node happened to know was a member for that node. The transport learned of a removal
up to 200 ms after the core, unless the removal changed the member list.

**Fix.** The configuration that Paxos decides records each member's key, and `PeerAdmission` in the core filters every message by it.
The secret only asks for admission. A node grants that under a lease, so it knows every confirmed removal, and the grant is void
in the same step in which the node learns of another removal. HTTPS certificates and `join` need the same admission.

The same mistake was in the order of catalog entries: a stale member could learn a second removal's secret before the first removal,
from one page of an exchange or from a confirmation, and give it to the first removed node. Every message with a secret now has all removals.

**Rejected designs.** A Paxos slot before any contact needs two machines, so a cluster of two could never take back a node with an
emptied disk. Gossiping the list of keys needs an order among lists across recoveries; a peer's slot number is enough.

**What remains.** Nodes are trusted to run this program. A modified one with an old secret can lie to a member that has missed the
removal, until that member reaches an informed one. It gains only what that member had, and never the new secret.

**Cost.** `join` needs a running majority. A `--lend-only` node's join takes one Paxos slot. If a majority of the storage nodes lose their
whole data directories, keys included, the rest need `seqsplit recover` before those can return.

**Tests.** `PeerTrustTest` (random sequences), `tests/operations/test_peer_trust.py`, and `specs/admission.pml`.
