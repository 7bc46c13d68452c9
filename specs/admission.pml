/*
 * Storage admission: however nodes join and whichever of them reach each other, a lookup that has
 * replies from all but one node of its roster has missed at most one node that can hold a copy.
 *
 * Node 0 founds the cluster. Sets of nodes are bit masks. A request and its reply are one step.
 * Removals and emptied disks are left to the simulator. tests/test_protocol_models.py checks this
 * model and its planted bugs.
 */

#define NODE_COUNT 4

byte applied[NODE_COUNT];  /* The roster in each node's catalog. */
byte admitted[NODE_COUNT]; /* Those of them that it knows to be admitted. */
byte replied[NODE_COUNT];  /* The nodes that have synced its application. */
byte holders;              /* The nodes that are admitted. */

hidden byte roster, repliers, pass, other;

#define BIT(node) (1 << (node))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define IS_APPLYING(node) ((applied[node] & ~holders & BIT(node)) != 0)
#define HAS_TWO_WITNESSES (COUNT(replied[index] & admitted[index]) >= 2)
#define HAS_EVERY_REPLY ((applied[index] & ~replied[index]) == 0)

inline MergeRoster(receiver, sender) {
  applied[receiver] = applied[receiver] | applied[sender];
  admitted[receiver] = admitted[receiver] | admitted[sender]
}

/* Node `index` asks every node but `peer`. Only an admitted node is restored, so that it counts. */
inline CheckLookup() {
  roster = applied[index];
  repliers = 0;
  for (pass : 1 .. NODE_COUNT) {
    for (other : 0 .. NODE_COUNT - 1) {
      if
      :: other != peer && (roster & holders & BIT(other)) != 0 ->
        repliers = repliers | BIT(other);
        roster = roster | applied[other]
      :: else
      fi
    }
  }
  /* Promise: a commit is on two admitted nodes, so one of them has replied. */
  assert(repliers == 0 || COUNT(roster & ~repliers) > 1 || COUNT(holders & ~repliers) <= 1)
}

proctype Link(byte index; byte peer) {
end:
  do
  :: d_step { MergeRoster(index, peer) }
  :: d_step {
    IS_APPLYING(index);
    MergeRoster(peer, index);
    MergeRoster(index, peer);
    replied[index] = replied[index] | BIT(peer)
  }
  :: d_step { CheckLookup() }
  od
}

proctype Join(byte index) {
  d_step {
    admitted[index] != 0;
    applied[index] = applied[index] | BIT(index)
  }
  d_step {
    HAS_TWO_WITNESSES || HAS_EVERY_REPLY;
    admitted[index] = admitted[index] | BIT(index);
    holders = holders | BIT(index);
    replied[index] = 0
  }
}

init {
  byte index, peer;
  atomic {
    applied[0] = 1;
    admitted[0] = 1;
    holders = 1;
    for (index : 0 .. NODE_COUNT - 1) {
      for (peer : 0 .. NODE_COUNT - 1) { run Link(index, peer) }
    }
    run Join(1); run Join(2); run Join(3)
  }
}
