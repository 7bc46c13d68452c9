/*
 * One slot of ordered changes: no two proposers learn different decisions, although one acceptor's
 * disk can be emptied at any time.
 *
 * Proposer n has ballot n + 1 and its own decision. A request and its reply are one step. The
 * quarantine of an emptied disk ends every round that has no quorum yet.
 * tests/checkers/test_protocol_models.py checks this model and its planted bugs.
 */

#include "quorum.inc"

#define NODE_COUNT 3
#define PROPOSER_COUNT 3
#define IS_QUORUM(set) IS_MAJORITY(set, 7)

typedef Acceptor {
  byte promised;
  byte accepted;
  byte decision;
}
Acceptor acceptors[NODE_COUNT];

mtype = {preparing, accepting, done, intact, quarantined, catching_up, caught_up};

typedef Proposer {
  mtype phase = preparing;
  byte votes;
  byte greatest_accepted;
  byte decision;
}
Proposer proposers[PROPOSER_COUNT];

mtype disk = intact; /* Of acceptor 0. */
byte caught_up_with;
byte learned;

#define self proposers[_pid]
#define BALLOT (_pid + 1)

inline RequestVote(node) {
  self.phase != done && !HAS(self.votes, node) && BALLOT >= acceptors[node].promised &&
      (node != 0 || disk == intact || disk == caught_up);
  acceptors[node].promised = BALLOT;
  self.votes = self.votes | BIT(node);
  if
  :: self.phase == accepting ->
     acceptors[node].accepted = BALLOT;
     acceptors[node].decision = self.decision
  :: self.phase == preparing && acceptors[node].accepted > self.greatest_accepted ->
     self.greatest_accepted = acceptors[node].accepted;
     self.decision = acceptors[node].decision
  :: else
  fi;
  if
  :: IS_QUORUM(self.votes) && self.phase == preparing ->
     self.decision = (self.decision == 0 -> BALLOT : self.decision);
     self.votes = 0;
     self.phase = accepting
  :: IS_QUORUM(self.votes) && self.phase == accepting ->
     assert(learned == 0 || learned == self.decision);
     learned = self.decision;
     self.votes = 0;
     self.phase = done
  :: else
  fi
}

inline CatchUp(node) {
  disk == catching_up && !HAS(caught_up_with, node);
  if
  :: acceptors[node].promised > acceptors[0].promised ->
     acceptors[0].promised = acceptors[node].promised
  :: else
  fi;
  if
  :: acceptors[node].accepted > acceptors[0].accepted ->
     acceptors[0].accepted = acceptors[node].accepted;
     acceptors[0].decision = acceptors[node].decision
  :: else
  fi;
  caught_up_with = caught_up_with | BIT(node);
  disk = (IS_QUORUM(caught_up_with) -> caught_up : disk)
}

active [PROPOSER_COUNT] proctype Propose() {
end:
  do
  :: d_step { RequestVote(0) }
  :: d_step { RequestVote(1) }
  :: d_step { RequestVote(2) }
  od
}

active proctype EmptyDisk() {
  d_step {
    acceptors[0].promised = 0;
    acceptors[0].accepted = 0;
    acceptors[0].decision = 0;
    disk = quarantined
  }
  d_step {
    proposers[0].votes = 0; proposers[1].votes = 0; proposers[2].votes = 0;
    disk = catching_up
  }
end:
  do
  :: d_step { CatchUp(1) }
  :: d_step { CatchUp(2) }
  od
}
