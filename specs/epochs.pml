/*
 * Epochs: once copied stores serve, they never merge with the history of their originals, and the
 * originals yield only if the copies have their whole membership.
 *
 * Stores 0 and 1 are copies of the two members. Store 2 is the original of store 1, and has a later
 * change. So has store 3, if its node joined after the copies were made.
 * tests/checkers/test_protocol_models.py checks this model and its planted bugs.
 */

#include "quorum.inc"

#define COPIES 3
#define SELF BIT(_pid)

bool has_joined;
byte has_original_change;
byte has_copy_change;
byte in_next_epoch;
byte caught_up;

inline MergeCatalog(source) {
  has_original_change = has_original_change | (HAS(has_original_change, source) << _pid);
  has_copy_change = has_copy_change | (HAS(has_copy_change, source) << _pid);
  assert((has_original_change & has_copy_change) == 0)
}

inline SetStoreAside() {
  assert(HAS(COPIES, _pid) == has_joined);
  has_original_change = has_original_change & ~SELF;
  has_copy_change = has_copy_change & ~SELF;
  in_next_epoch = in_next_epoch ^ SELF;
  listed = listed & ~SELF
}

byte listed = COPIES; /* The stores that still have a disk ID of the epoch's list. */

active [4] proctype Store() {
  byte peer;
  if
  :: atomic { _pid == 3 -> has_joined = true; has_original_change = 12 }
  :: atomic { _pid == 3 -> has_original_change = 4; goto done }
  :: _pid != 3 && has_original_change != 0
  fi;
end:
  do
  :: d_step { /* A copy catches up with all its peers, which are no quorum of voters. */
       HAS(COPIES & ~caught_up, _pid) && listed == COPIES;
       MergeCatalog((1 - _pid));
       caught_up = caught_up | SELF;
       in_next_epoch = SELF | in_next_epoch
     }
  :: d_step { /* The copies confirm a change, and lack that of their originals. */
       _pid == 0 && (caught_up & listed) == COPIES && (has_original_change & COPIES) == 0;
       has_copy_change = has_copy_change | COPIES
     }
  :: atomic { /* A message arrives. */
       select (peer : 0 .. 3);
       if
       :: peer == 3 && !has_joined
       :: else ->
          if
          :: HAS(in_next_epoch, peer) == HAS(in_next_epoch, _pid) -> MergeCatalog(peer)
          :: HAS(in_next_epoch, peer) && !HAS(in_next_epoch, _pid) ->
             if
             :: HAS(listed, _pid) -> in_next_epoch = in_next_epoch | SELF; MergeCatalog(peer)
             :: else ->
                if
                :: !has_joined -> SetStoreAside()
                :: else
                fi
             fi
          :: else ->
             if
             :: HAS(listed, peer) -> MergeCatalog(peer)
             :: !HAS(listed, peer) && has_joined -> SetStoreAside()
             :: else
             fi
          fi
       fi;
       peer = 0
     }
  od;
done:
  skip
}
