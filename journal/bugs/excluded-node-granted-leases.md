# An excluded node gave a lease to its restarted peer

**Found by** `test_earlier_members_stop_when_a_restored_node_has_replaced_the_secret`, in a full run on a loaded machine.

**How it showed.** Two nodes of a membership that a restore had [superseded](two-memberships-after-restore.md) had stopped serving. One was restarted with the new secret, and accepted a key that the other membership had revoked.

**Cause.** An excluded node held no lease but still voted, so the two were a majority of their membership. The restarted one waits 1 s for absent members, and the other membership took longer to admit it.
That race is older than the [admission under a renewed lease](paused-virtual-machine.md), which adds an exchange to it.

**Fix.** An excluded node does not vote until it learns a later configuration. Without that limit, one that had merged with the other membership lacked its vote while a rejecting member was off.

**Cost.** If the rejecting member stops, the excluded node lacks its vote until it restarts or learns such a configuration.

**Tests.** `ExcludedNodeGivesARestartedPeerNoLeaseUntilItIsAccepted` and `ExcludedNodeVotesAgainInALaterConfiguration`.
