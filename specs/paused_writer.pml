/*
 * A writer whose clock has stopped: every quorum of voters has a confirmed change, although no vote
 * expires and an emptied disk catches up without a quarantine.
 *
 * Four voters, of which one can be emptied at any time.
 * tests/checkers/test_protocol_models.py checks this model and its planted bugs.
 */

#include "quorum.inc"

#define ALL 15
#define SELF BIT(_pid)
#define IS_QUORUM(set) IS_MAJORITY(set, ALL)

byte stored;
byte voting = ALL;
byte votes;
byte restarted_voters; /* Since their vote. */
byte checked_voters;
byte observers;        /* They have heard the emptied voter's new process, or have restarted since. */
bool is_inconsistent;  /* A vote lists another process than that of an earlier vote. */
byte emptied;
byte caught_up_with;

active [4] proctype Voter() {
  byte quorum;
end:
  do
  :: d_step { /* Stores the change. Only the votes before the check count. */
       (voting & ~votes & SELF) && !IS_QUORUM(votes);
       stored = stored | SELF;
       votes = votes | SELF;
       is_inconsistent = is_inconsistent || ((observers & SELF) && restarted_voters)
     }
  :: d_step { /* Answers the check with the ID of the process that voted. */
       IS_QUORUM(votes) && (votes & SELF & ~restarted_voters);
       checked_voters = checked_voters | SELF
     }
  :: d_step {
       emptied == 0;
       emptied = SELF;
       stored = stored & ~SELF;
       voting = voting & ~SELF;
       restarted_voters = votes & SELF
     }
  :: d_step { /* Gives its catalog to the emptied voter. */
       voting != ALL && (voting & SELF);
       stored = stored | ((stored & SELF) -> emptied : 0);
       caught_up_with = caught_up_with | SELF;
       observers = observers | SELF;
       voting = (IS_QUORUM(caught_up_with) -> ALL : voting)
     }
  :: atomic {
       IS_QUORUM((is_inconsistent -> checked_voters : votes));
       select (quorum : 0 .. ALL);
       assert(!IS_QUORUM(quorum & voting) || (quorum & stored) != 0);
       quorum = 0
     }
  od
}
