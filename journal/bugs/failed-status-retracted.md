# The status `failed` was retracted

**Found by** the tester of the answer fixes. A response that was `failed` after `set-model` was `in_progress` again during the next change, and ran to its end after a change back.

**Cause.** Each read derived the status from the models that the nodes ran at that moment.

**Fix.** The first read that finds no reachable node with the response's model cancels it, with `is_failure` in the marker. The cluster decides that flag together with the final length.

**Cost.** One new field in a catalog entry. A response that was read as `failed` cannot resume after a change back; one that nobody read still can.
A failure for another numerics or XGrammar version is still derived from the program, so cancelling such a response makes it `cancelled`.

**Test.** `test_failed_response_stays_failed_after_a_change_back`.
