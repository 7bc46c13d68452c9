/*
 * Nodes 3 and 4 join nodes 0 to 2. A key's response is accepted before or after that. Every key
 * quorum afterwards has a store with that vote, whichever nodes are absent.
 *
 * The full passes of a set of senders are one step.
 * tests/checkers/test_protocol_models.py checks this model and its planted bugs.
 */

#include "quorum.inc"

#undef COUNT /* That of quorum.inc has four nodes. */
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define EARLIER_NODES 7
#define ALL_NODES 31

byte acceptors;   /* The stores that have the vote. */
byte joined = 24; /* The stores that await the earlier votes. */

#define HAS_EARLIER_MAJORITY(set) IS_MAJORITY((set) & ~joined, ALL_NODES & ~((set) & joined))
#define IS_KEY_QUORUM(set) (IS_MAJORITY(set, ALL_NODES) && HAS_EARLIER_MAJORITY(set))

init {
  byte node;
  byte present;
  select(acceptors : 0 .. 7);
end_vote:
  acceptors == 0 || IS_MAJORITY(acceptors, EARLIER_NODES);
end:
  do
  :: atomic {
      select(node : 3 .. 4);
      select(present : 1 .. 31);
      if
      :: acceptors == 0 && IS_KEY_QUORUM(present) -> acceptors = present
      :: HAS(present & joined, node) && HAS_EARLIER_MAJORITY(present) ->
        acceptors = acceptors | (((acceptors & present & ~joined) != 0) << node);
        joined = joined & ~BIT(node)
      :: assert(acceptors == 0 || !IS_KEY_QUORUM(present) || (acceptors & present) != 0)
      fi;
      node = 0;
      present = 0
    }
  od
}
