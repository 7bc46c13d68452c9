# Two memberships served side by side after a restore

**Found by** the developer of the membership fixes, as a lead, and reproduced with eight nodes.

**How it showed.** Nodes were restored from before three joins, three new nodes joined them, and the old three started again. Without a removal, all eight merged. With one, three nodes were
locked out for good. They were a majority of their own membership, and accepted a key that the others had revoked.

**Cause.** A removal replaces the secret, after which a peer needs a recorded key. The restored nodes dropped the new nodes' keys when they adopted the old membership. With the removal after the restore, they had never had the old nodes' keys.

**Fix.** A node keeps a key that the next configuration lacks, unless a removal or a recovery dropped it. And a member with a lease says so when it rejects a peer's key and secrets. If that peer has the member's key recorded, it holds no
lease until the member accepts it, or until it restarts. Its 503 says to run the join command.

**Rejected designs.** Stopping at any member's rejection would let one stale node stop a majority. Admitting the old nodes by their own word would admit a removed machine under a new name.

**Cost.** An operator has to join those nodes again. They keep their records.

**Tests.** `test_nodes_that_joined_a_restored_node_stay_when_earlier_members_return` and `test_earlier_members_stop_when_a_restored_node_has_replaced_the_secret`.
