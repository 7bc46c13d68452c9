# `recover` expelled survivors and dropped their keys

**Found by** the operator's tester.

**How it showed.** A survivor that had joined while the recovering node was off exited, and the printed remedy erased its records. On data
of 0.1.0, survivors dropped API keys that only they held. After `restore` and one start, such data could not be recovered at all.

**Cause.** The epoch listed the survivors that one store knew, not the nodes that the operator named as lost. Survivors of an unfinished upgrade were
treated as nodes that had missed it. And "has to catch up" was taken for "is empty".

**Fix.** The epoch lists the lost nodes, and any other node enters it. The recovering node merges every reachable node before it has a
lease. A recovery that replaces the upgrade says so in the cluster's identity, and its survivors keep their registries. `recover` recognises
old data by its catalog.

**Cost.** None. An epoch that 0.2.0 started keeps its list of survivors.

**Tests.** `SurvivorThatTheRecoveryDidNotKnowContributesBeforeAnyLease`, `RecoveryMergesTheRegistriesOfAllSurvivors` and
`test_backup_of_an_earlier_release_is_recovered_after_a_start`.
