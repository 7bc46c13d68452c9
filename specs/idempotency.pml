/*
 * The response of one idempotency key: no two gateways deliver different records, and a delivered
 * record is committed, whichever nodes and messages are lost.
 *
 * Gateway n has ballot n + 1 and creates record n + 1. A store merges every vote without a check,
 * and returns all its votes; the gateway abandons its ballot if they have a greater one. A request
 * and its reply are one step. tests/checkers/test_protocol_models.py checks this model and its planted bugs.
 */

#include "quorum.inc"

#define NODE_COUNT 3
#define GATEWAY_COUNT 3
#define IS_QUORUM(set) IS_MAJORITY(set, 7)

typedef Store {
  byte promised;
  byte accepted;
  byte record; /* That of `accepted`. */
}
Store stores[NODE_COUNT];
byte committed_records;
byte delivered_record;

inline vote(node) {
  stores[node].promised = (ballot > stores[node].promised -> ballot : stores[node].promised);
  if
  :: is_accepting && ballot > stores[node].accepted ->
    stores[node].accepted = ballot;
    stores[node].record = proposal
  :: !is_accepting && stores[node].accepted > greatest_accepted ->
    greatest_accepted = stores[node].accepted;
    proposal = stores[node].record
  :: else
  fi;
  is_abandoned = stores[node].promised > ballot;
  voters = voters | BIT(node)
}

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
      delivered_record = proposal
    };
    break
  od
}
