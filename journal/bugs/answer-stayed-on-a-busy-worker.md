# An answer stayed on a worker whose user took its processors

**Found by** the workers tester: 8 tokens in 27 s, with idle storage nodes.

**Cause.** No session with under 64 tokens left moved, and no flex session. Both rules assumed a slowdown of a few times, and a worker's low priority gives 50.

**Fix.** A short session moves if its remaining time exceeds that of 64 tokens on the target. No node reports flex sessions to the scheduler, so a flex answer's gateway moves it, when a storage node with the memory would decode eight times as fast and the owner's step exceeds 264 ms.

**Rejected.** Draining a worker at a low CPU share: a slow worker can still be the only node with the memory for a prompt.

**Cost.** A copy of the context for each such move.

**Test.** `test_answer_leaves_a_node_that_is_50_times_slower`.
