# `recover` refused a lost node that had joined after the backups

**Found by** the operator's tester.

**How it showed.** Three nodes were restored, and a fourth that had joined later was lost. `recover` refused its ID, so the cluster started without a new epoch. When a laptop that knew the fourth woke up, every node answered 503 and waited for it.

**Cause.** `recover` accepted only the IDs of its own configuration, to catch typing errors.

**Fix.** On a restored store it accepts any ID. The laptop then adopts the new epoch.

**Rejected design.** Ignoring the laptop's membership would keep serving, although the fourth node can be alive behind a partition, with a revocation that only it still has. So without `recover` the cluster still stops and names that node.

**Cost.** On a restored store a mistyped ID shows only in the list of survivors, which `recover` prints before `--yes`.

**Test.** `test_recover_names_a_lost_node_that_only_a_laptop_remembers`.
