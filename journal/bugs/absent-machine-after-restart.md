# A prompt got 413 after a restart without one machine

**Found by** the testing of 0.2.2, which listed it as a known issue. A prompt that fits only with a machine that is off gets 503 `busy` for five minutes. If the other machines had restarted, it got a final 413 at once.

**Cause.** A scheduler knew a member's memory only from the heartbeats that its own process had received.

**Fix.** The member list, which is stored and exchanged, has each member's memory budget. For five minutes after its start, a scheduler counts a storage node that it has not heard with that budget and its own rates.
A list from an earlier release has no budgets, so the scheduler's own is used.

**Rejected.** Counting an absent member for ever. A request without a token limit is shortened only after a 413, so a dead machine would keep it refused until somebody removed that machine.

**Cost.** In those five minutes, a request that needs the absent machine for its deadline or its default token limit gets 503, as after that machine's crash. A changed budget rewrites each node's state file once.

**Tests.** The scenario `absent_machine`, and `tests/recovery/test_absent_node_memory.py`.
