/*
 * A snapshot with an earlier membership: no quorum of the current membership lacks a confirmed
 * revocation, although the restored store has caught up with all nodes of its own membership.
 *
 * The snapshot of node 0 has only that node. Nodes 1 and 2 joined later, and nodes 0 and 1 confirmed
 * the revocation. tests/checkers/test_protocol_models.py checks this model and its planted bugs.
 */

#include "quorum.inc"

#define ALL 7

byte stored = 2; /* The nodes that have the revocation. */
byte voting = 6;
byte members = 1; /* According to node 0. */
byte merged_peers;

active [3] proctype Node() {
  byte grantors;
end:
  do
  :: d_step { /* Node 0 pulls this node's catalog and configuration. */
       _pid != 0;
       stored = stored | HAS(stored, _pid);
       merged_peers = merged_peers | BIT(_pid);
       if /* It has accepted no decision, although its peers cannot have decided without it. */
       :: members != ALL && !IS_MAJORITY(members & ~1, members) -> voting = voting & ~1
       :: else
       fi;
       members = ALL
     }
  :: d_step { /* Node 0 has caught up. */
       _pid == 0 && (members & ~merged_peers) == 1;
       voting = voting | 1
     }
  :: atomic { /* A node that has the current membership gets a lease. */
       members == ALL;
       select (grantors : 0 .. ALL);
       assert(!IS_MAJORITY(grantors & voting, ALL) || (grantors & stored) != 0);
       grantors = 0
     }
  od
}
