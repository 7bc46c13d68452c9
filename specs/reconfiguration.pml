/*
 * Joins and removals: a revocation that is confirmed under any configuration is known to a node
 * that holds a lease under any other. In both scenarios, majorities of the two sets can be disjoint.
 *
 * Slot 0 has the old set, slot 1 both sets, and slot 2 the new set; paxos.pml covers the choice of a
 * slot. A request and its reply are one step, and a grant can expire at any time.
 * tests/checkers/test_protocol_models.py checks this model and its planted bugs.
 */

#include "quorum.inc"

#define NODE_COUNT 4
#define IS_QUORUM(set, slot) \
  ((slot == 2 || IS_MAJORITY(set, old_set)) && (slot == 0 || IS_MAJORITY(set, new_set)))

byte old_set;
byte new_set;
byte slots[NODE_COUNT];
byte stored; /* The nodes that have the revocation. */

/* A lease holder that lacks the revocation. */
byte holder_slot;
byte grants;

byte writer_slot;
byte votes;

/* The proposer of slot 2. */
byte promises;
bool proposer_has_revocation;
bool is_decided;

proctype Voter(byte node) {
end:
  do
  :: d_step { slots[node] == 0; slots[node] = 1 }
  :: d_step { /* A configuration comes with its sender's catalog. */
       is_decided && slots[node] < 2;
       slots[node] = 2;
       stored = stored | (proposer_has_revocation << node)
     }
  :: d_step {
       slots[node] == 1 && !is_decided;
       promises = promises | BIT(node);
       proposer_has_revocation = proposer_has_revocation || HAS(stored, node)
     }
  :: d_step {
       !IS_QUORUM(votes, writer_slot) && slots[node] == writer_slot;
       stored = stored | BIT(node);
       votes = votes | BIT(node)
     }
  :: d_step {
       !HAS(stored, node);
       grants = grants | BIT(node);
       holder_slot = (slots[node] > holder_slot -> slots[node] : holder_slot)
     }
  :: d_step { HAS(grants, node); grants = grants & ~BIT(node) }
  od
}

init {
  atomic {
    if
    :: old_set = 3; new_set = 15  /* Two nodes join two. */
    :: old_set = 15; new_set = 14 /* The founder of four is removed. */
    fi;
    select (writer_slot : 0 .. 2);
    run Voter(0); run Voter(1); run Voter(2); run Voter(3)
  }
end:
  do
  :: d_step { /* The joint configuration is confirmed before the new set takes over. */
       IS_QUORUM(promises, 1) && (holder_slot > 0 || (grants & promises) == 0);
       is_decided = true;
       promises = 0
     }
  :: d_step { /* The revocation is confirmed. */
       IS_QUORUM(votes, writer_slot) && (grants & votes) == 0;
       assert(!IS_QUORUM(grants, holder_slot))
     }
  od
}
