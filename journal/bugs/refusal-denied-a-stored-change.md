# A 503 said "Nothing was changed", and the change took effect

**Found by** the load tester, who cut a node off between a verdict's manifest and its announcement.

**Cause.** A write of a file has several steps, and returned the error of the last one, which was true only of that step. A matter's update likewise returned the error of the read for its reply.

**Fix.** Every 503 after a write's first step says that it can still take effect, and that of a matter's reply says that the change was made.

**Test.** `test_edits_beside_a_broken_link_succeed_and_a_cut_off_one_is_called_unconfirmed`.
