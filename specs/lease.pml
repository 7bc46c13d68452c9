/*
 * Leases and emptied disks: once a revocation is confirmed, no node holds a lease without it.
 * No read that starts after the confirmation is served without it either. A read uses no timer of
 * the holder, so that holds even if the holder's clock stops.
 *
 * Four voters, one writer and one lease holder. A message that is never delivered stands for every
 * crash and partition. Timers count down with one clock. One voter can restart, with its disk or an
 * empty one. tests/checkers/test_protocol_models.py checks this model and its planted bugs.
 */

#include "quorum.inc"

#define NODE_COUNT 4
#define ALL 15
#define LEASE_TICKS 2
#define IS_QUORUM(set) IS_MAJORITY(set, ALL)
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define DECREMENT(timer) timer = (timer > 0 -> timer - 1 : 0)

byte stored;       /* The voters that have the revocation. */
byte voting = ALL;

/* The holder's grants from voters that lacked the revocation, and the voters' own records of them. */
byte lease_ticks[NODE_COUNT];
byte grant_ticks[NODE_COUNT];
byte reply_sender = NODE_COUNT; /* Of the grant in flight. */
byte reply_ticks;
#define GRANT(node) ((lease_ticks[node] > 0) << node)
#define HAS_STALE_LEASE IS_QUORUM(GRANT(0) | GRANT(1) | GRANT(2) | GRANT(3))

/* The holder's read starts after the confirmation. A reply with the revocation makes it safe. */
bool has_read;
bool is_reply_current; /* The reply in flight answers a request that followed the read's start. */
byte confirmations;    /* The voters whose current replies lacked the revocation. */

byte votes;
byte round_ticks;
byte wait_ticks;
bool has_quorum;

byte restarted = NODE_COUNT;
byte quarantine_ticks;
byte caught_up_with;

active [NODE_COUNT] proctype Voter() {
end:
  do
  :: d_step { /* Answers the holder's request. */
       HAS(voting & ~stored, _pid) && reply_sender == NODE_COUNT;
       reply_sender = _pid;
       reply_ticks = LEASE_TICKS;
       is_reply_current = true;
       grant_ticks[_pid] = LEASE_TICKS
     }
  :: d_step { /* Stores the revocation. */
       HAS(voting & ~votes, _pid) && !has_quorum && round_ticks > 0;
       stored = stored | BIT(_pid);
       votes = votes | BIT(_pid);
       wait_ticks = MAX(wait_ticks, grant_ticks[_pid]);
       has_quorum = IS_QUORUM(votes)
     }
  :: atomic { /* Restarts. Nodes 2 and 3 are symmetric to node 1. */
       restarted == NODE_COUNT && _pid < 2;
       restarted = _pid;
       grant_ticks[restarted] = LEASE_TICKS;
       if
       :: skip
       :: stored = stored & ~BIT(_pid);
          voting = voting & ~BIT(_pid);
          quarantine_ticks = LEASE_TICKS
       fi
     }
  :: d_step { /* Gives its catalog to the emptied voter. */
       voting != ALL && HAS(voting, _pid) && quarantine_ticks == 0;
       stored = stored | (HAS(stored, _pid) << restarted);
       caught_up_with = caught_up_with | BIT(_pid);
       if
       :: IS_QUORUM(caught_up_with) -> voting = ALL; caught_up_with = 0
       :: else
       fi
     }
  od
}

active proctype Environment() {
  byte node;
end:
  do
  :: d_step { /* The lease runs from the request. */
       reply_sender != NODE_COUNT;
       lease_ticks[reply_sender] = reply_ticks;
       confirmations = confirmations | ((has_read && is_reply_current) << reply_sender);
       reply_sender = NODE_COUNT;
       is_reply_current = false;
       reply_ticks = 0
     }
  :: d_step {
       has_quorum && wait_ticks == 0 && !has_read;
       is_reply_current = false;
       has_read = true
     }
  :: d_step { has_read && IS_QUORUM(confirmations) -> assert(false) }
  :: d_step { /* The writer starts an attempt. */
       !has_quorum && round_ticks == 0;
       votes = 0;
       wait_ticks = 0;
       round_ticks = LEASE_TICKS
     }
  :: d_step {
       assert(!(has_quorum && wait_ticks == 0 && HAS_STALE_LEASE));
       for (node : 0 .. NODE_COUNT - 1) {
         DECREMENT(lease_ticks[node]);
         DECREMENT(grant_ticks[node])
       }
       node = 0;
       DECREMENT(reply_ticks);
       DECREMENT(round_ticks);
       DECREMENT(wait_ticks);
       DECREMENT(quarantine_ticks)
     }
  od
}
