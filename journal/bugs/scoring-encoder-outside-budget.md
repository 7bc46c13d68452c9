# Calibration's encoder was outside the memory budget

**Found by** reading the code, after a node exceeded its memory bound on real machines.

**Cause.** To score selection steps on threads of low priority, calibration loaded a second copy of the sentence encoder, of 70 MB, with a cache of up to 128 MiB. Only its runs reserved memory.

**Fix.** Its selector shares the weights of the node's encoder and has a cache of 16 MiB. It reserves 48 MiB beside the runs for as long as it exists. It waits for that memory, and yields it to requests, as a run does.
An interruption of that wait repeats the round. Any other failure to load still gives a table without selection steps.

**Cost.** Selection steps need 48 MiB more of the budget.

**Tests.** `CalibrationJobTest`, `IdleTaskTest.AdditionalMemoryCountsUntilItsReservationIsDestroyed` and `SelectorTest.SelectorWithASharedEncoderOutlivesItAndHasItsOwnCache`.
