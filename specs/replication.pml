/*
 * One record under header write, token replication, takeover, cancellation and disk loss.
 *
 * A record's tokens are a function of its header, so a copy is described by its length: 0 is no
 * copy, 1 the header, 2 the header and token 0, and so on. Gateway 0 creates the record. Gateway 1
 * opens it at any time, to resume or to cancel it, while gateway 0 may still be running. Any time can
 * pass between a write, its sync and the delivery, and a lookup can end with any subset of its replies, which covers partitions and
 * pauses. tests/checkers/test_protocol_models.py checks this model and its planted bugs.
 */

#define NODE_COUNT 3
#ifndef MAX_LENGTH
#define MAX_LENGTH 2 /* At most 3. */
#endif
#define LOST_NODE 0 /* The nodes are symmetric, so it is enough that one can lose its disk. */

byte disk[NODE_COUNT];      /* The synced length. */
bool is_fenced[NODE_COUNT]; /* The node has the cancellation marker. */

bool was_disk_lost;
bool is_restored = true;       /* Of LOST_NODE's disk. */
bool has_reported[NODE_COUNT]; /* The node told LOST_NODE that its repairs are complete. */

mtype = {idle, searching, writing, ended};

typedef Gateway {
  mtype phase;
  byte length;          /* Found or generated. */
  byte restored_length; /* Found. */
  bool is_cancelling;
  bool is_unaware; /* LOST_NODE has a new disk, and the gateway has not seen its new epoch. */
  byte acknowledged[NODE_COUNT];
}
Gateway gateways[2];

/* Gateway 1's lookup. The length in a reply goes to `acknowledged`. */
bool has_replied[NODE_COUNT];
bool counts_lost_node; /* LOST_NODE's disk was restored when the lookup began, and is the same. */
byte delivered_before_lookup;

byte delivered_length;
byte final_length; /* Of the cancelled record; 0 until it is known. */

#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define self gateways[index]
#define opener gateways[1]
#define COUNT_AT_LEAST(lengths, bound) \
  ((lengths[0] >= bound) + (lengths[1] >= bound) + (lengths[2] >= bound))
#define IS_COMMITTED(bound) (COUNT_AT_LEAST(self.acknowledged, bound) >= 2)
#define COUNTED_REPLIES ((has_replied[0] && counts_lost_node) + has_replied[1] + has_replied[2])
#define HAS_QUORUM (COUNTED_REPLIES >= NODE_COUNT - 1)
#define LONGEST_REPLY \
  MAX(opener.acknowledged[0], MAX(opener.acknowledged[1], opener.acknowledged[2]))
#define ALL_ARE_AWARE (!gateways[0].is_unaware && !gateways[1].is_unaware)
#define HAS_SECOND_COPY(node) (disk[node] == 0 || COUNT_AT_LEAST(disk, disk[node]) >= 2)

/* Promise: a delivered token is on two disks, unless the gateway cannot know that one is gone. */
inline Deliver(bound) {
  assert(COUNT_AT_LEAST(disk, bound) + (self.is_unaware && disk[LOST_NODE] < bound) >= 2);
  delivered_length = MAX(delivered_length, bound)
}

proctype Connection(byte index; byte node) {
end:
  do
  :: d_step { /* The replica syncs the next element, unless the marker rejects it. */
    self.phase == writing && self.acknowledged[node] < self.length &&
        !(self.is_unaware && node == LOST_NODE) &&
        (!is_fenced[node] || self.acknowledged[node] < self.restored_length);
    self.acknowledged[node]++;
    disk[node] = MAX(disk[node], self.acknowledged[node])
  }
  :: d_step { /* The replica merges the lookup's marker, then reads its copy. */
    self.phase == searching && !has_replied[node] && !(self.is_unaware && node == LOST_NODE);
    is_fenced[node] = is_fenced[node] || self.is_cancelling;
    self.acknowledged[node] = disk[node];
    has_replied[node] = true
  }
  :: d_step { /* The new epoch voids what the old disk sent. Other resets only remove behaviour. */
    self.is_unaware && node == LOST_NODE;
    self.is_unaware = false;
    self.acknowledged[node] = 0;
    has_replied[node] = has_replied[node] && index == 0;
    counts_lost_node = counts_lost_node && index == 0
  }
  od
}

proctype Writer(byte index) {
end:
  do
  :: d_step { self.phase == writing && !self.is_cancelling && self.length < MAX_LENGTH; self.length++ }
  :: d_step { self.phase == writing && IS_COMMITTED(1); Deliver(1) }
  :: d_step { self.phase == writing && IS_COMMITTED(2); Deliver(2) }
  :: d_step { self.phase == writing && IS_COMMITTED(3); Deliver(3) }
  od
}

inline EndLookup(next_phase) {
  opener.phase = next_phase;
  has_replied[0] = false;
  has_replied[1] = false;
  has_replied[2] = false;
  counts_lost_node = false;
  delivered_before_lookup = 0
}

proctype Lookup() {
  atomic {
    if
    :: opener.is_cancelling = true
    :: opener.is_cancelling = false
    fi;
    opener.phase = searching;
    counts_lost_node = is_restored;
    delivered_before_lookup = delivered_length
  }
end:
  if
  :: d_step { /* Promise: "not found" is never the answer for a record that a client has seen. */
    LONGEST_REPLY == 0 && HAS_QUORUM;
    assert(delivered_before_lookup == 0);
    EndLookup(ended)
  }
  :: d_step { /* Promise: cancelling never truncates. */
    LONGEST_REPLY > 0 && (!opener.is_cancelling || HAS_QUORUM);
    opener.length = LONGEST_REPLY;
    opener.restored_length = opener.length;
    final_length = (opener.is_cancelling -> opener.length : 0);
    assert(!opener.is_cancelling || final_length >= delivered_before_lookup);
    EndLookup(writing)
  }
  fi
}

/* Restores copies, and tells the new disk when that is done, once all nodes have seen that disk. */
proctype Holder(byte node) {
end:
  do
  :: d_step { was_disk_lost && disk[node] > disk[LOST_NODE]; disk[LOST_NODE] = disk[node] }
  :: d_step { was_disk_lost && disk[node] > disk[3 - node]; disk[3 - node] = disk[node] }
  :: d_step { !is_restored && ALL_ARE_AWARE && HAS_SECOND_COPY(node); has_reported[node] = true }
  od
}

proctype DiskLoss() {
  d_step {
    was_disk_lost = true;
    is_restored = false;
    disk[LOST_NODE] = 0;
    is_fenced[LOST_NODE] = false;
    gateways[0].is_unaware = true;
    gateways[1].is_unaware = true
  }
end:
  d_step { has_reported[1] && has_reported[2] && ALL_ARE_AWARE; is_restored = true }
}

proctype Invariants() {
end:
  if
  /* Promise: no delivered token is lost with one disk. */
  :: atomic { COUNT_AT_LEAST(disk, delivered_length) == 0; assert(false) }
  /* While the markers last, nothing is delivered past the length of a cancelled record. */
  :: atomic { !was_disk_lost && final_length > 0 && delivered_length > final_length; assert(false) }
  fi
}

init {
  atomic {
    gateways[0].phase = writing;
    gateways[0].length = 1;
    gateways[1].phase = idle;
    run Writer(0); run Connection(0, 0); run Connection(0, 1); run Connection(0, 2);
    run Writer(1); run Connection(1, 0); run Connection(1, 1); run Connection(1, 2);
    run Lookup(); run Holder(1); run Holder(2); run DiskLoss(); run Invariants()
  }
}
