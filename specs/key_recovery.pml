/*
 * A store loses its disk after a majority has accepted a key's response. Every majority that counts
 * afterwards has a store with that vote, whichever nodes are absent.
 *
 * A full pass is one step. It is complete if its sender lacks no votes.
 * tests/checkers/test_protocol_models.py checks this model and its planted bugs.
 */

#include "quorum.inc"

#define ALL_NODES 15

byte acceptors; /* The stores that have the vote. */
byte lacking;   /* The stores that count in no majority. */
byte senders[4];
byte complete_senders[4];

init {
  byte loss_count;
  byte node;
  byte peer;
  select(acceptors : 1 .. 15);
end_vote:
  IS_MAJORITY(acceptors, ALL_NODES);
end:
  do
  :: atomic {
      select(node : 0 .. 3);
      select(peer : 0 .. 3);
      if
      :: loss_count < 2 && (acceptors & ~BIT(node)) != 0 ->
        loss_count++;
        acceptors = acceptors & ~BIT(node);
        lacking = lacking | BIT(node);
        senders[node] = 0;
        complete_senders[node] = 0
      :: HAS(lacking, node) && peer != node ->
        acceptors = acceptors | (HAS(acceptors, peer) << node);
        senders[node] = senders[node] | BIT(peer);
        complete_senders[node] = complete_senders[node] | (BIT(peer) & ~lacking)
      :: IS_MAJORITY(complete_senders[node], ALL_NODES) ||
         (senders[node] | BIT(node)) == ALL_NODES ->
        lacking = lacking & ~BIT(node)
      :: skip
      fi;
      node = 0;
      peer = 0;
      assert(!IS_MAJORITY(ALL_NODES & ~lacking & ~acceptors, ALL_NODES))
    }
  od
}
