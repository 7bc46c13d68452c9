/*
 * The response of one idempotency key: no two gateways deliver different records, and a delivered
 * record is committed, whichever nodes and messages are lost.
 *
 * Gateway n has ballot n + 1 and creates record n + 1. A store merges every vote without a check,
 * and returns all its votes; the gateway abandons its ballot if they have a greater one. A request
 * and its reply are one step. A resolver deletes record 1 once a majority has rejected it, and a
 * reader finds no record 1 if a majority has not accepted it.
 * tests/test_protocol_models.py checks this model and its planted bugs.
 */

#include "quorum.inc"

#define NODE_COUNT 3
#define GATEWAY_COUNT 3
#define IS_QUORUM(set) IS_MAJORITY(set, 7)

typedef Store {
  byte promised;
  byte accepted;
  byte record; /* That of `accepted`. */
  bool has_accepted_first; /* Record 1, with any ballot. */
  bool has_rejected_first;
}
Store stores[NODE_COUNT];
byte committed_records;
byte delivered_record;
bool is_first_deleted;

#define IS_REJECTED(node) (is_accepting && proposal == 1 && stores[node].has_rejected_first)

inline vote(node) {
  stores[node].promised = (ballot > stores[node].promised -> ballot : stores[node].promised);
  if
  :: is_accepting && proposal == 1 && !IS_REJECTED(node) -> stores[node].has_accepted_first = true
  :: else
  fi;
  if
  :: is_accepting && !IS_REJECTED(node) && ballot > stores[node].accepted ->
    stores[node].accepted = ballot;
    stores[node].record = proposal
  :: !is_accepting && stores[node].accepted > greatest_accepted ->
    greatest_accepted = stores[node].accepted;
    proposal = stores[node].record
  :: else
  fi;
  is_abandoned = stores[node].promised > ballot;
  voters = voters | (IS_REJECTED(node) -> 0 : BIT(node))
}

inline reject(node) {
  stores[node].has_rejected_first = true;
  opponents = opponents | BIT(node)
}

#define IS_OPPONENT(node) (!stores[node].has_accepted_first)

active [GATEWAY_COUNT] proctype gateway() {
  byte ballot = _pid + 1;
  byte proposal = _pid + 1;
  byte greatest_accepted;
  byte voters;
  bool is_accepting;
  bool is_abandoned;
end:
  do
  :: d_step { !HAS(committed_records, ballot) -> committed_records = committed_records | BIT(ballot) }
  :: d_step { !is_abandoned && !HAS(voters, 0) -> vote(0) }
  :: d_step { !is_abandoned && !HAS(voters, 1) -> vote(1) }
  :: d_step { !is_abandoned && !HAS(voters, 2) -> vote(2) }
  :: d_step {
      !is_abandoned && !is_accepting && IS_QUORUM(voters) &&
      (greatest_accepted > 0 || HAS(committed_records, ballot)) ->
      is_accepting = true;
      greatest_accepted = 0;
      voters = 0
    }
  :: d_step {
      !is_abandoned && is_accepting && IS_QUORUM(voters) ->
      assert(HAS(committed_records, proposal));
      assert(delivered_record == 0 || delivered_record == proposal);
      assert(proposal != 1 || !is_first_deleted);
      assert(proposal != 1 ||
             !IS_QUORUM(IS_OPPONENT(0) | (IS_OPPONENT(1) << 1) | (IS_OPPONENT(2) << 2)));
      delivered_record = proposal
    };
    break
  od
}

active proctype resolver() {
  byte opponents;
end:
  do
  :: d_step { IS_OPPONENT(0) -> reject(0) }
  :: d_step { IS_OPPONENT(1) -> reject(1) }
  :: d_step { IS_OPPONENT(2) -> reject(2) }
  :: d_step { IS_QUORUM(opponents) -> assert(delivered_record != 1); is_first_deleted = true };
    break
  od
}
