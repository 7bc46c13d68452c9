/*
 * Two clients cancel one record while its gateway still writes. Each lookup can miss any one node.
 *
 * A copy is its token count. The ordered change that fixes the length is one atomic step, as
 * paxos.pml shows that it may be. replication.pml has the loss of a disk's tokens. Here one node
 * can have a full disk, and so lose the marker in a restart, and one can lose it with its store.
 * tests/checkers/test_protocol_models.py checks this model and its planted bugs.
 */

#define NODE_COUNT 3
#define MAX_LENGTH 2
#define NONE 255
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define IS_COMMITTED(lengths, bound) ((lengths[0] >= bound) + (lengths[1] >= bound) + (lengths[2] >= bound) >= 2)

byte disk[NODE_COUNT];
bool is_fenced[NODE_COUNT];
bool is_full[NODE_COUNT];
bool has_saved_marker[NODE_COUNT];
bool needs_catch_up[NODE_COUNT];
byte acknowledged[NODE_COUNT]; /* To the gateway. */
byte lookup_count;
byte delivered_length;
byte final_length = NONE;
byte confirmed_length = NONE;

active [NODE_COUNT] proctype Replica() {
end:
  do
  :: d_step {
    !is_fenced[_pid] && !is_full[_pid] && !needs_catch_up[_pid] && acknowledged[_pid] < MAX_LENGTH;
    acknowledged[_pid]++;
    disk[_pid] = MAX(disk[_pid], acknowledged[_pid]);
    delivered_length = MAX(delivered_length, IS_COMMITTED(acknowledged, acknowledged[_pid]) * acknowledged[_pid])
  }
  od
}

active proctype DiskFault() {
  if
  :: is_full[0] = true;
     d_step { is_full[0] = false; is_fenced[0] = has_saved_marker[0] }
  :: d_step { is_fenced[0] = false; has_saved_marker[0] = false; needs_catch_up[0] = true }
     d_step { /* It gets a lease. A lookup is shorter than the replacement of a store. */
       lookup_count == 0;
       is_fenced[0] = is_fenced[0] || is_fenced[1] || is_fenced[2];
       needs_catch_up[0] = false
     }
  fi
}

active [2] proctype Cancellation() {
  byte missing_node, node, length, saved_count;
  select(missing_node : 0 .. NODE_COUNT - 1);
  lookup_count++;
  for (node : 0 .. NODE_COUNT - 1) {
    if
    :: node != missing_node -> d_step {
      is_fenced[node] = true;
      has_saved_marker[node] = has_saved_marker[node] || !is_full[node];
      saved_count = saved_count + (!is_full[node] && !needs_catch_up[node]);
      length = MAX(length, disk[node])
    }
    :: else
    fi
  }
  lookup_count--;
end:
  saved_count >= NODE_COUNT - 1;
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
