# A lost node that had joined after the backups could not be removed

**Found by** the tester of the membership fixes.

**How it showed.** After `restore` and a `recover` that named such a node, the manual's next step, `remove`, said that it was not a member. The secret that the lost machine knew stayed valid.

**Cause.** The command and the route looked only at the known members, and the backups lacked this one.

**Fix.** Both also accept the nodes that a recovery declared lost, until they are removed. `/v1/cluster` lists them as `lost_nodes`.

**Cost.** None.

**Test.** `test_lost_node_that_joined_after_the_backup_can_be_removed`.
