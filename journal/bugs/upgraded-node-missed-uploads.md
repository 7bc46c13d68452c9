# During an upgrade, complete lists lacked confirmed files

**Found by** the operator tester, as a regression. On six machines with slow disks, upgraded nodes listed 3 to 10 of 12 files that a node of 0.3.0 had confirmed, and cached that list.

**Cause.** A list of files waited only 30 ms for the last two stores, because a commit is on three. Release 0.3.0 confirms at two copies, and its two holders were the late ones.

**Fix.** While a storage node runs 0.3.0, a list waits for all reachable stores but one.

**Cost.** During an upgrade, two slow stores, or one beside a node that is off, delay a list by up to 5 s.

**Test.** `ListAwaitsTwoLateStoresWhileANodeRunsAnEarlierRelease`.
