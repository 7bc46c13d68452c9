# A restored node lost its vote at the next change of membership or admin keys

**Found by** the tester of the membership fixes. The [fix for old memberships](backup-with-old-membership.md) had caused it.

**How it showed.** Three nodes were restored and served. One was off while an admin key was created, and returned after a second had died.
The two running nodes of three answered 503.

**Cause.** A store that had caught up without a quorum of voters took any later configuration that it had not voted on for one from before the restore.

**Fix.** A proposer records in the configuration each store that it has seen with its own slot. A restore gives the store a new ID, so a
configuration with that ID was decided after the restore.

**Rejected design.** Deciding an empty slot after each restore would give that slot two decisions if later members still exist.

**What remains.** A proposer that has never seen the restored store, such as a `--lend-only` node that has since restarted, cannot record it. That store then catches up again.

**Cost.** Nine bytes for each storage node in the configuration.

**Test.** `test_majority_serves_with_a_restored_node_that_missed_the_next_slot`.
