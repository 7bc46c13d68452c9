# A founder that was restored on new hardware replaced the membership

**Found by** the tester of the membership fixes.

**How it showed.** The founder of five nodes was restored from a backup that had only itself, on a machine with another machine ID, and was cut off for 12 s. When it reached the others, it became the only voter, and they had to join again.

**Cause.** It was a whole earlier membership, so it decided slots alone. Recording its new machine ID counted as a change of membership, whose slot skips ahead to the Unix time, and so outranked the running cluster's.

**Fix.** Only a join or a departure skips ahead.

**What remains.** If an administrator joins a node to the lone founder, that membership prevails, and the others join again. It is indistinguishable from a cluster that was rebuilt from the backup.

**Test.** `FounderRestoredOnNewHardwareDoesNotReplaceTheRunningMembership`.
