/*
 * Admission: a removed machine gets no new secret, under its own name or another, and no majority
 * records its key once its removal is confirmed.
 *
 * Three members remain after two removals. The machine of the first removal knows the first secret,
 * and asks for admission under a new name at any time. A lease can expire at any time.
 * tests/checkers/test_protocol_models.py checks this model and its planted bugs.
 */

#include "quorum.inc"

#define ALL 7

byte has_first_removal;  /* Each of these is a set of members. */
byte has_second_removal;
byte has_lease;
byte has_granted;
bool is_confirmed;

#define IS_ADMITTED(node) (HAS(has_granted, node) && !HAS(has_first_removal, node))

active [3] proctype Member() {
  byte grantors;
end:
  do
  :: has_first_removal = has_first_removal | BIT(_pid)
  :: d_step { /* An entry with a secret comes with every removal that its sender has. */
       is_confirmed;
       has_second_removal = has_second_removal | BIT(_pid);
       has_first_removal = BIT(_pid) | has_first_removal
     }
  :: atomic { /* Merges the catalogs of a majority. */
       select (grantors : 0 .. ALL);
       if
       :: IS_MAJORITY(grantors, ALL) ->
          has_first_removal = has_first_removal | (((grantors & has_first_removal) != 0) << _pid);
          has_lease = has_lease | BIT(_pid)
       :: else
       fi;
       grantors = 0
     }
  :: has_lease = has_lease & ~BIT(_pid)
  :: d_step { /* The machine proves the first secret. */
       HAS(has_lease, _pid) && !HAS(has_first_removal, _pid);
       assert(!is_confirmed);
       has_granted = has_granted | BIT(_pid)
     }
  :: d_step { /* Sends its catalog to the machine, or proposes its key. */
       IS_ADMITTED(_pid);
       assert(!HAS(has_first_removal | has_second_removal, _pid));
       assert(!(is_confirmed && HAS(has_lease, _pid)))
     }
  :: d_step { /* Sends its catalog to the machine under its old name. */
       !HAS(has_first_removal, _pid);
       assert(!HAS(has_second_removal, _pid))
     }
  :: d_step {
       IS_MAJORITY(has_first_removal, ALL) && (has_lease & ~has_first_removal) == 0;
       is_confirmed = true
     }
  od
}
