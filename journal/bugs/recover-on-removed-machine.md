# `recover` let a removed machine start an epoch

**Found by** the developer of the membership fixes, as a lead.

**How it showed.** On a machine that was removed while it was off, `recover` started a new epoch while the members ran.

**Cause.** The command read only local files, which lacked the removal. It also drops the keys of the nodes that it names as lost, so their later rejection counted for nothing.

**Fix.** It first connects to the known members, and refuses if one with a recorded key reports the removal.

**What cannot be detected.** If no such member runs, the machine is in the position of a true last survivor, and the removal is one of the changes that only lost nodes stored.

**Cost.** `recover` takes up to 3 s longer.

**Test.** `test_recover_refuses_a_node_that_was_removed_while_it_was_off`.
