# Copies that no peer can date hid a loss and undid revocations

A copy counted as outdated only if a peer had saved a later position of its original. That evidence is missing when it matters most.

**Lost records passed `doctor`.** Two stores were emptied and a third was replaced by a backup, after the fourth node had been off. The test of this failed 8 of 20 runs under load: it passed only
if the fourth node had seen the original's next start. Now a store stays marked as a copy until it is restored, and copies count as replaced whenever some store has certainly lost writes.
A rolled-back snapshot now counts too. The cost is a false report if one disk is replaced while two directories move.

**Revoked keys worked again** after copies of all directories from one moment were put back, which is what a move looks like.

| Option | Result |
|---|---|
| No service until a command | The same step for the admin, and nothing to run it against |
| Disable only users' keys | A former admin's key returns |
| Issue a new admin key | A running node has nowhere safe to deliver it |
| **Disable every key; a node confirms the one in its `initial_api_key_file`** | Chosen. That file already grants admin access, as in a restore |

Each store that catches up as part of a replaced majority disables the keys before it votes, so no lease precedes it. A first design had only the epoch's starter do it; its peers can enter the epoch
without its entries. The version is the entry's plus one, so a late node cannot supersede a confirmation that it has not seen.

**What stays undetectable.** Block-level snapshots of all disks from one moment keep the files' creation times, and equal a cluster that was switched off. A revoked key that is still in
`initial_api_key_file` returns with the copies. Later deletions are undone in both cases.

**A wrong test.** `test_key_of_a_lost_record_gets_503_until_the_loss_is_accepted` failed 1 of 40 runs. It stopped four nodes in turn and erased each store with a copy. When the fourth node had got
a copy meanwhile, no store remained, and the nodes rightly formed no cluster. It now stops the node without a copy first.
