# A laptop expelled restored nodes, and their records with them

**Found by** the tester of the membership fixes, from a lead of their developer.

**How it showed.** Three of five nodes were removed after the backups, and all five were restored while a `--lend-only` laptop slept. When it woke, the three were removed again without a handover. In two runs,
6 and 19 of 80 records gave 404, some of them written after the restore.

**Cause.** The laptop still had the removals and the later configuration in memory, and passed both on. Its rejection alone also marked a node as removed for good. A restarted laptop did neither.

**Fix.** Without a lease, a node without a store reports no removal. If it then meets a store that it does not know, or another such node with another slot, it drops its configuration, and its catalog's
removals and secrets, before it replies. It keeps revocations and deletions. Its state file refuses the removed nodes until it has a lease again, so after a join or a replaced disk it only learns the same removals anew.

**Rejected designs.** A handover from a removed node would need connections to a machine that can have been stolen. Dropping at every loss of the lease would pause streams in each partition, and a 503 could not name the nodes to switch on.

**What remains.** A storage node that outlived the others and was off during the restore brings its removals too. They are confirmed changes, so they get a [late handover](later-member-expels-restored-nodes.md).

**Cost.** `recover` does not learn of a removal from a laptop that has no lease. A laptop that has dropped its configuration does not tell restored nodes of later members.

**Test.** `test_sleeping_laptops_do_not_expel_restored_nodes`.
