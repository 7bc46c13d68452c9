# `doctor` took an unfinished removal for a restore

**Found by** the operator tester.

**How it showed.** The node that handled `remove` was killed between the removal's two slots. `doctor` then kept saying that the departing node's records were
being restored, although only a repeated `remove` ends that state.

**Cause.** A node outside the storage set never becomes restored, and its status did not say why it is outside.

**Fix.** The status has `is_excluded`, and `doctor` then says to repeat `seqsplit remove`.

**Test.** `NodeReportsItsInterruptedRemoval` checks the status.
