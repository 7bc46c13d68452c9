/*
 * Two clients cancel one record while its gateway still writes. Each lookup can miss any one node.
 *
 * A copy is its token count. The ordered change that fixes the length is one atomic step, as
 * paxos.pml shows that it may be. replication.pml has the loss of a disk.
 * tests/test_protocol_models.py checks this model and its planted bugs.
 */

#define NODE_COUNT 3
#define MAX_LENGTH 2
#define NONE 255
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define IS_COMMITTED(lengths, bound) ((lengths[0] >= bound) + (lengths[1] >= bound) + (lengths[2] >= bound) >= 2)

byte disk[NODE_COUNT];
bool is_fenced[NODE_COUNT];
byte acknowledged[NODE_COUNT]; /* To the gateway. */
byte delivered_length;
byte final_length = NONE;
byte confirmed_length = NONE;

active [NODE_COUNT] proctype Replica() {
end:
  do
  :: d_step {
    !is_fenced[_pid] && acknowledged[_pid] < MAX_LENGTH;
    acknowledged[_pid]++;
    disk[_pid] = MAX(disk[_pid], acknowledged[_pid]);
    delivered_length = MAX(delivered_length, IS_COMMITTED(acknowledged, acknowledged[_pid]) * acknowledged[_pid])
  }
  od
}

active [2] proctype Cancellation() {
  byte missing_node, node, length;
  select(missing_node : 0 .. NODE_COUNT - 1);
  for (node : 0 .. NODE_COUNT - 1) {
    if
    :: node != missing_node -> d_step { is_fenced[node] = true; length = MAX(length, disk[node]) }
    :: else
    fi
  }
  for (node : 0 .. NODE_COUNT - 1) { /* It commits what it found. */
    disk[node] = (node == missing_node -> disk[node] : MAX(disk[node], length))
  }
  final_length = (final_length == NONE -> length : final_length);
  atomic { /* Promise: every confirmed cancellation has the same tokens, and all delivered ones. */
    assert(confirmed_length == NONE || confirmed_length == final_length);
    assert(final_length >= delivered_length && IS_COMMITTED(disk, final_length));
    confirmed_length = final_length
  }
}
