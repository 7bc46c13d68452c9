/*
 * Releasing surplus copies of one record, while other writers do the same, a reader looks it up and
 * a disk is emptied.
 *
 * To bound the state space, a record is kept on two of four nodes instead of three, which leaves no
 * margin over a commit and lets two writers choose disjoint replicas. A length is 1 for the header
 * and 2 with a token. A writer's generation, length and replicas are arbitrary, and its update
 * arrives at any time, repeatedly or never, which covers partitions, pauses and crashes.
 * tests/checkers/test_protocol_models.py checks this model and its planted bugs.
 */

#define NODE_COUNT 4
#define WRITER_COUNT 2
#define LOST_NODE 0 /* The initial holders are arbitrary, so it is enough that one can lose its disk. */

typedef Store {
  byte length;
  byte released_length;
  byte generation;
  byte locations; /* A set of disks. Bit NODE_COUNT is the second disk of LOST_NODE. */
}
Store stores[NODE_COUNT];

typedef Writer {
  byte generation;
  byte length;
  byte retained; /* The disks that have acknowledged. */
}
Writer writers[WRITER_COUNT];

byte committed_length = 1;
bool was_disk_lost;
byte reported_nodes; /* Those that told LOST_NODE that their repairs are complete. */

bool is_reading;
byte required_length; /* What was committed when the lookup began. */
byte replied_nodes;
byte longest_reply;
byte released_replies[3]; /* The number of replies for each released length. */

#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define COUNT_BITS(set) ((set & 1) + (set >> 1 & 1) + (set >> 2 & 1) + (set >> 3 & 1) + (set >> 4 & 1))
#define HAS(node) (stores[node].length >= committed_length)
#define COPY_COUNT (HAS(0) + HAS(1) + HAS(2) + HAS(3))
#define DISK_BIT (node == LOST_NODE && was_disk_lost -> 1 << NODE_COUNT : 1 << node)
#define IS_RESTORED (!was_disk_lost || reported_nodes == 14)
#define IS_PUBLISHED(writer) (COUNT_BITS(writer.retained) == 2)
#define COUNTED_REPLIES \
  (released_replies[0] + (longest_reply >= 1) * released_replies[1] + (longest_reply >= 2) * released_replies[2])
#define store stores[node]
#define self writers[index]

inline EndLookup() {
  is_reading = false;
  required_length = 0;
  replied_nodes = 0;
  longest_reply = 0;
  released_replies[0] = 0;
  released_replies[1] = 0;
  released_replies[2] = 0
}

proctype Connection(byte index; byte node) {
end:
  do
  :: d_step { /* The store syncs the writer's tokens and generation. */
    !IS_PUBLISHED(self) && !(self.retained & DISK_BIT);
    store.locations = (store.length < self.length -> 0 : store.locations);
    store.locations = (store.generation < self.generation -> 0 : store.locations);
    store.length = MAX(store.length, self.length);
    store.generation = MAX(store.generation, self.generation);
    self.retained = self.retained | DISK_BIT;
    committed_length = MAX(committed_length, IS_PUBLISHED(self) * self.length)
  }
  :: d_step { /* The store takes the update's locations. */
    IS_PUBLISHED(self) && store.length > 0 && store.length <= self.length &&
        store.generation <= self.generation;
    store.locations = self.retained;
    store.generation = self.generation
  }
  :: d_step { /* The store releases its copy. */
    IS_PUBLISHED(self) && store.length > 0 && !(self.retained & DISK_BIT) &&
        self.length >= store.length && self.generation > store.generation;
    store.released_length = MAX(store.released_length, store.length);
    store.length = 0;
    store.locations = 0;
    store.generation = self.generation
  }
  od
}

proctype Holder(byte node) {
end:
  do
  :: d_step { /* It judges by its locations alone that it has nothing to repair. */
    was_disk_lost && node != LOST_NODE && (store.length == 0 || (store.locations != 0 && !(store.locations & 1)));
    reported_nodes = reported_nodes | 1 << node
  }
  :: d_step {
    is_reading && !(replied_nodes & 1 << node);
    replied_nodes = replied_nodes | 1 << node;
    longest_reply = MAX(longest_reply, store.length);
    released_replies[store.released_length]++;
    if /* The lookup is right from here on, so its state is dropped. */
    :: longest_reply >= required_length -> EndLookup()
    :: else
    fi
  }
  od
}

/* replication.pml has lookups during a disk loss, so a run here has either a lookup or a loss. */
proctype Environment() {
  if
  :: d_step { is_reading = true; required_length = committed_length }
  :: d_step {
    was_disk_lost = true;
    stores[LOST_NODE].length = 0;
    stores[LOST_NODE].released_length = 0;
    stores[LOST_NODE].generation = 0;
    stores[LOST_NODE].locations = 0;
    /* The first round of restoration voids what the old disk acknowledged. */
    writers[0].retained = (writers[0].retained == 1 -> 0 : writers[0].retained);
    writers[1].retained = (writers[1].retained == 1 -> 0 : writers[1].retained)
  }
  fi
}

proctype Invariants() {
end:
  if
  /* Promise: what is committed is on two disks, or on one until an emptied disk is restored. */
  :: atomic { COPY_COUNT < 1 + IS_RESTORED; assert(false) }
  /* Promise: a quorum gives no wrong "not found" and no short read. */
  :: atomic { COUNTED_REPLIES >= NODE_COUNT - 1 && longest_reply < required_length; assert(false) }
  fi
}

init {
  byte node, holders;
  atomic {
    if
    :: holders = 3
    :: holders = 6
    fi;
    for (node : 0 .. NODE_COUNT - 1) {
      store.length = holders >> node & 1;
      store.locations = store.length * holders;
      run Holder(node); run Connection(0, node); run Connection(1, node)
    }
    select(node : 0 .. 1); writers[0].generation = node;
    select(node : 1 .. writers[0].generation + 1); writers[1].generation = node;
    select(node : 1 .. 2); writers[0].length = node;
    select(node : 1 .. 2); writers[1].length = node;
    run Environment(); run Invariants()
  }
}
