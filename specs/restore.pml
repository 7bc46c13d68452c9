/*
 * Memberships after a restore: a record that only a restored, removed node holds is never reported
 * as unknown, and outlasts that node and one further disk. A removal that follows the restore leaves
 * no handover pending.
 *
 * Nodes 0, 1 and 3 are restored, and the backup of node 3 has the record. Node 2 survived, and can
 * have removed node 3 after the backups. It returns at any time, also before the others catch up.
 * admission.pml shows that node 3 gets no secret.
 * tests/checkers/test_protocol_models.py checks this model and its planted bugs.
 */

#include "quorum.inc"

#define MEMBERS 7
#define SURVIVOR 2
#define REMOVED 3
#define SELF BIT(_pid)

/* Each of these is a set of nodes. */
byte has_removal;
byte has_entry;     /* The registry entry of the restored member 3. */
byte has_tombstone; /* Of that entry. */
byte has_lease;
byte holders = BIT(REMOVED);
byte receivers;     /* Their current disk has taken every record of node 3. */
bool is_removal_undone;
bool was_disk_lost;

#define IS_PENDING (HAS(has_removal & has_entry & ~has_tombstone, _pid))

inline MergeCatalog(peer) {
  has_removal = has_removal | (HAS(has_removal, peer) << _pid);
  has_entry = has_entry | (HAS(has_entry, peer) << _pid);
  has_tombstone = has_tombstone | (HAS(has_tombstone, peer) << _pid)
}

active [3] proctype Member() {
  byte peer;
  bool was_pending;
  bool is_found;
end:
  do
  :: d_step { /* The survivor's history has the removal. */
       _pid == SURVIVOR && has_lease == 0;
       is_removal_undone = true;
       has_removal = has_removal | SELF
     }
  :: atomic { /* An exchange. Every quorum has a restored node that has caught up. */
       select (peer : 0 .. SURVIVOR);
       MergeCatalog(peer);
       has_lease = has_lease | ((peer != SURVIVOR && HAS(has_lease, peer)) << _pid);
       peer = 0
     }
  :: d_step { /* The first store catches up without a quorum, and lists the members of its backup. */
       _pid != SURVIVOR && has_lease == 0;
       has_entry = has_entry | SELF;
       has_lease = SELF
     }
  :: d_step { /* An ordinary removal, after its handover. */
       HAS(has_lease, _pid) && !HAS(has_removal, _pid) && COUNT(holders & MEMBERS) >= 2;
       has_removal = has_removal | SELF;
       has_tombstone = SELF | has_tombstone
     }
  :: d_step { /* Node 3 sends its records, in a late handover or as a member. */
       HAS(has_lease, _pid) && HAS(holders, REMOVED) && (IS_PENDING || !HAS(has_removal, _pid));
       assert(is_removal_undone || !IS_PENDING);
       holders = holders | SELF;
       receivers = receivers | SELF
     }
  :: d_step { holders & MEMBERS; holders = holders | SELF } /* A repair. */
  :: d_step { /* The late handover ends. */
       IS_PENDING && HAS(receivers, _pid) && COUNT(holders & MEMBERS) > 1;
       has_tombstone = has_tombstone | SELF
     }
  :: d_step { /* The operator erases node 3 when this node reports nothing. */
       HAS(has_lease & has_removal, _pid) && !IS_PENDING;
       holders = holders & MEMBERS;
       assert(holders != 0)
     }
  :: d_step {
       !was_disk_lost;
       was_disk_lost = true;
       holders = holders & ~SELF;
       receivers = receivers & ~SELF;
       assert(holders != 0)
     }
  :: d_step { /* A lookup collects its replies, and evaluates them later. */
       HAS(has_lease, _pid);
       was_pending = IS_PENDING;
       is_found = (holders & MEMBERS) != 0 || (HAS(holders, REMOVED) && !HAS(has_removal, _pid))
     };
     atomic {
       select (peer : 0 .. SURVIVOR);
       MergeCatalog(peer);
       assert(is_found || was_pending || IS_PENDING);
       peer = 0;
       was_pending = false;
       is_found = false
     }
  od
}
