# The memory budget ignored `memory.high`

**Found by** the code reviewer, as a lead. Under `MemoryHigh`, a node sized its budget for the whole machine. The unit forbids swap, so the kernel would throttle it without end.

**Cause.** Only the hard limits were read.

**Fix.** The lowest of the hard limits and `memory.high` applies. **Cost.** None.

**Test.** `test_weights_above_the_control_groups_limit_give_both_sizes[memory.high]`, on a mock of the cgroup files.
