/*
 * The removal of storage nodes one after another, and the one record that must survive them.
 *
 * The record starts on any two of five nodes. Nodes go off and return at any time, one disk can be
 * emptied, and several nodes can hand over at once. A repair makes two copies instead of three. The
 * configuration changes atomically, as reconfiguration.pml shows that it may.
 * tests/checkers/test_protocol_models.py checks this model and its planted bugs.
 */

#define NODE_COUNT 5
#define BIT(node) (1 << node)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define SELF BIT(_pid)
#define OTHERS (members & ~SELF)

byte members = 31;
byte running = 31;
byte holders = 3;     /* Among the members. All nodes are alike, so one pair is enough. */
byte handed_over;     /* Those that have reported a complete handover. */
byte emptied;         /* Those that are not restored after the loss of their disk. */
bool is_retirement_repaired = true;
bool was_disk_lost;

active [NODE_COUNT] proctype Node() {
end:
  do
  :: d_step { members & SELF; running = running ^ SELF }
  :: d_step { /* A repair copies the record to this node. */
    (members & running & SELF) && (holders & running);
    holders = holders | SELF
  }
  :: d_step { /* The promises allow the loss of a disk only when the previous loss is repaired. */
    (members & SELF) && !was_disk_lost && is_retirement_repaired;
    was_disk_lost = true;
    holders = holders & ~SELF;
    emptied = SELF
  }
  :: d_step { /* Restoration ends when every member has reported its repairs. Leaving nodes do not count. */
    (members & SELF) && (members & ~running) == 0 && COUNT(holders & ~handed_over) >= 2;
    emptied = 0;
    is_retirement_repaired = true
  }
  :: d_step { /* The node holds no copy, or its copy has its replicas elsewhere. */
    (members & running & SELF) && (!(holders & SELF) || COUNT(holders & OTHERS) >= 2);
    handed_over = handed_over | SELF
  }
  :: d_step { /* The removal is decided, and the operator erases the disk. */
    (members & SELF) && OTHERS != 0 &&
        ((handed_over & SELF) || (is_retirement_repaired && (emptied & OTHERS) == 0));
    members = OTHERS;
    holders = holders & members;
    running = running & members;
    emptied = emptied & members;
    is_retirement_repaired = false;
    handed_over = 0; /* A report holds for one retired digest. */
    assert(holders != 0)
  }
  od
}
