# `set-model` never returned before the second machine had joined

**Found by** the operator's tester.

**Cause.** The source reported its outcome only once it could commit tokens, which takes two machines.

**Fix.** In a cluster of one machine, a lease is enough.

**Cost.** None.

**Test.** `test_cluster_of_one_machine_changes_its_model`.
