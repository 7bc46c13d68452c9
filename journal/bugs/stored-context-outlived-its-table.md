# A stored context was neither used nor replaced after a new table

**Found by** the workers tester. The table had the same compression step, measured below the floor.

**Cause.** A context's key has the steps' settings, but not their measurements.

**Fix.** A node keeps a stored context only while its planner permits the context's plan.

**Rejected.** Hashing the measurements into the key: each round of a cluster's own calibration, and the upgrade, would erase every stored context.

**Tests.** `SpanFilesTest.ErasesAStoredContextWhosePlanTheTableDoesNotPermit` and `test_stored_context_is_replaced_after_its_step_falls_below_the_floor`.
