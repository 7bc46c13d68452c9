# A laptop kept refusing a restored node

**Found by** the tester of the membership fixes.

**How it showed.** After a restore to before a removal, a restarted `--lend-only` node refused the node concerned until it joined again. Its `join-command` printed a secret that no other node had.

**Cause.** It keeps removals in its state file, and nothing took one out.

**Fix.** Under a lease its catalog has every confirmed removal, so it drops the others. A storage node drops none: its own catalog has them.

**What remains.** A laptop that needs the refused node for a majority gets no lease, and cannot tell the others from stale members. It has to join again.

**Cost.** None.

**Test.** `test_restored_cluster_serves_beside_a_laptop_that_knows_a_later_removal`.
