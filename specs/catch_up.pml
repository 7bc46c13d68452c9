/*
 * Catch-up and the lease: a node that was off, paused or emptied must not serve a revoked key while
 * it is connected to a node that knows of the revocation.
 *
 * Two timing assumptions replace the clocks. A lease, and every exchange that began before a pause,
 * has expired when the node resumes. A peer that is connected becomes reachable within the grace
 * period. tests/test_protocol_models.py checks this model and its planted bugs.
 */

#define NODE_COUNT 3

mtype = {none, replied, replied_revoked, complete};

typedef Node {
  bool is_active;
  bool knows_revocation;
  bool has_lease;
  /* Bit n: node n knew of the revocation when this node resumed, and has been connected since. */
  byte informed_peers;
  mtype exchanges[NODE_COUNT] = none;
  bool is_expired[NODE_COUNT]; /* The exchange began before this node's latest pause. */
}
Node nodes[NODE_COUNT];

bool is_link_cut[NODE_COUNT]; /* Entry n is the link that does not end at node n. */
bool is_revoked;
byte fault_count;

#ifndef MAX_FAULT_COUNT
#define MAX_FAULT_COUNT 2
#endif
#define self nodes[index]
#define NEXT(node) ((node + 1) % NODE_COUNT)
#define PREVIOUS(node) ((node + 2) % NODE_COUNT)
#define IS_CONNECTED(peer) (self.is_active && nodes[peer].is_active && !is_link_cut[3 - index - peer])
#define IS_SYNCED(peer) (self.exchanges[peer] == complete)
#define IS_AWAITED(peer) (IS_CONNECTED(peer) && !IS_SYNCED(peer))
#define HAS_SYNCED_PEER (IS_SYNCED(NEXT(index)) || IS_SYNCED(PREVIOUS(index)))
#define HAS_AWAITED_PEER (IS_AWAITED(NEXT(index)) || IS_AWAITED(PREVIOUS(index)))
#define INFORMED_BIT(peer) ((IS_CONNECTED(peer) && nodes[peer].knows_revocation) << peer)

inline ForgetInformedPeer(node, peer) {
  nodes[node].informed_peers = nodes[node].informed_peers & ~(1 << peer)
}

inline ExpireExchange(peer) {
  self.is_expired[peer] = self.exchanges[peer] != none && !IS_SYNCED(peer);
  self.exchanges[peer] = (self.is_expired[peer] -> self.exchanges[peer] : none)
}

inline ReceiveReply() {
  self.knows_revocation = self.knows_revocation || self.exchanges[peer] == replied_revoked;
  self.exchanges[peer] = (self.is_expired[peer] -> none : complete);
  self.is_expired[peer] = false
}

proctype Exchange(byte index; byte peer) {
end:
  do
  :: d_step { /* A peer answers whether or not it has a lease itself. */
    IS_CONNECTED(peer) && self.exchanges[peer] == none;
    self.exchanges[peer] = (nodes[peer].knows_revocation -> replied_revoked : replied);
    if /* To bound the state space, only replies to node 2 spend time in the network. */
    :: index != 2 -> ReceiveReply()
    :: else
    fi
  }
  :: d_step {
    self.is_active && (self.exchanges[peer] == replied || self.exchanges[peer] == replied_revoked);
    ReceiveReply()
  }
  od
}

proctype Lifecycle(byte index) {
end:
  do
  :: d_step {
    self.is_active && !self.has_lease && HAS_SYNCED_PEER && !HAS_AWAITED_PEER;
    self.has_lease = true
  }
  :: atomic { /* A crash or a long pause, with or without the loss of the disk. */
    self.is_active && fault_count < MAX_FAULT_COUNT;
    fault_count++;
    self.is_active = false;
    self.has_lease = false;
    self.informed_peers = 0;
    ForgetInformedPeer(NEXT(index), index);
    ForgetInformedPeer(PREVIOUS(index), index);
    ExpireExchange(NEXT(index));
    ExpireExchange(PREVIOUS(index));
    if
    :: self.knows_revocation = false
    :: skip
    fi
  }
  :: d_step {
    !self.is_active;
    self.is_active = true;
    self.informed_peers = INFORMED_BIT(NEXT(index)) | INFORMED_BIT(PREVIOUS(index))
  }
  :: d_step { /* The link between the other two nodes fails. */
    !is_link_cut[index] && fault_count < MAX_FAULT_COUNT;
    fault_count++;
    is_link_cut[index] = true;
    ForgetInformedPeer(NEXT(index), PREVIOUS(index));
    ForgetInformedPeer(PREVIOUS(index), NEXT(index))
  }
  :: d_step { is_link_cut[index]; is_link_cut[index] = false }
  :: d_step { /* The nodes are symmetric, so it is enough that one can revoke. */
    index == 0 && self.has_lease && !is_revoked;
    is_revoked = true;
    self.knows_revocation = true
  }
  :: d_step { /* Promise: the node answers only after it has caught up. */
    self.has_lease && !self.knows_revocation && self.informed_peers != 0;
    assert(false)
  }
  od
}

init {
  atomic {
    run Lifecycle(0); run Exchange(0, 1); run Exchange(0, 2);
    run Lifecycle(1); run Exchange(1, 0); run Exchange(1, 2);
    run Lifecycle(2); run Exchange(2, 0); run Exchange(2, 1)
  }
  /* Promise: once the faults have ended, every node gets its lease. */
  timeout;
  assert(nodes[0].has_lease && nodes[1].has_lease && nodes[2].has_lease)
}
