# A paused virtual machine counts an expired vote

**Found by** the developer of the confirmed reads, from the code. It is shown only on the cluster core with a scripted network.

**How it shows.** Of five nodes, one has its own and a second node's vote for a revocation when its virtual machine is paused. The second node's disk is replaced, and catches up with the other three.
The first resumes, gets a third vote, and confirms. Only two stores have the revocation, so the other three are a majority without it until they reach one of those.

**Cause.** A vote counts for 4 s, and an emptied store waits that long before it catches up. The paused machine's clock does not advance. For the same reason its lease outlasts a removal, and it can admit the removed
machine under a new name until its next exchange with a member. No majority records that key.

**Open.** A second round, in which every voter shows the same disk, needs no clock, but adds a round trip to each of a change's two to six rounds. Voters could instead report the disks that they saw replaced, as they do for records,
but they forget those at a restart. Neither was built.

**Test.** `test_change_of_a_paused_virtual_machine_outlasts_a_replaced_disk`, an expected failure.
