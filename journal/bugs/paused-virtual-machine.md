# A paused virtual machine counted an expired vote

**Found by** the developer of the confirmed reads, from the code. It is shown only on the cluster core with a scripted network.

**How it showed.** Of five nodes, one has its own and a second node's vote for a revocation when its virtual machine is paused. The second node's disk is replaced, and catches up with the other three.
The first resumes, gets a third vote, and confirms. Only two stores have the revocation, so the other three are a majority without it until they reach one of those.

**Cause.** A vote counts for 4 s, and an emptied store waits that long before it catches up. The paused machine's clock does not advance. For the same reason its lease outlasts a removal, and it can admit the removed
machine under a new name until its next exchange with a member. No majority records that key.

**Fix.** Each vote lists the process IDs that its sender knows. The emptied store has caught up with one of the voters, so their lists then differ. The round then asks each voter again, and counts only those that still run the process that voted. A node grants an admission only under a lease from exchanges that started after the request.
Both depend on the order of events, not on a duration.

**Rejected design.** Voters could report the disks that they saw replaced, as they do for records, but they forget those at a restart.

**Failed attempt.** Asking again in every round cost a round trip each. Its messages also shifted the simulator's random numbers, so eight scenarios had other traces, and two of them exceeded a limit.

**Cost.** One more round trip, without a disk write, in a round whose voters have not all heard from each other since a restart. One exchange with each storage node for a join, so a node that has just lost its majority admits none.
`test_init_and_join_give_a_cluster_on_https` relied on that, after it killed the founder of two nodes. It now starts its third node first.

**Tests.** `ChangeOfAPausedVirtualMachineOutlastsAReplacedDisk`, `AdmitsNoRemovedMachineUnderANewName` and `specs/paused_writer.pml`.
