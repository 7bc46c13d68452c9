# Held uploads made a small cluster refuse every request

**Found by** a review of [the one memory bound](../one-memory-bound.md). On two nodes with budgets of 64 MB, a request of 26 tokens got 503 while uploads that sent no byte were open.

**Cause.** Requests could reserve all the budget that no session needed. The node then had no memory for a task or a standby, which every session of the other node requires.

**Wrong guess.** Uploads alone did not reproduce it, because their quotas add up to the 128 MiB beside the budget. An open stream with log probabilities has to use part of that.

**Fix.** Requests reserve at most half of the budget.

**Cost.** Small bodies and schema compilations are never refused. Beyond that half they are now outside the ledger, which needs a budget of a few hundred MB or less.

**Test.** `test_held_uploads_leave_memory_for_other_requests`.
