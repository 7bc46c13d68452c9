# The upgrade from 0.1.0 chose another founder

**Found by** the operator's tester.

**How it showed.** The half of a cluster of four that had the machine that ran `init` gave 503.

**Cause.** Release 0.1.0 stored no founder, and the upgrade took the lowest reachable node ID.

**Fix.** Only the node that ran `init` has no seed in its configuration. It says so in the registry before the upgrade, which prefers it.
If it is off during the upgrade, another node succeeds it, as after a removal. A cluster that 0.2.0 has upgraded keeps its founder.

**Cost.** None.

**Test.** `test_upgrade_makes_the_node_without_a_seed_the_founder`.
