# A takeover failed with "input is no longer cached"

**Found by** the fault checker, in a partition. The session was then recomputed.

**Cause.** A node reports the released spans of an orphaned decode as held, because that decode can be adopted. If it was behind the record, the node stopped it instead, and with it the only copy of the context.
This path was found in the code; the original run cannot confirm that it took it. An orphan whose lease ends between the search and the assignment gives the same message, and then no copy is left to use.

**Fix.** A decode whose spans are not all on its node is adopted even if it is behind. It computes the known tokens again, and the gateway compares their hashes.

**Test.** `AdoptsAnOrphanedDecodeThatIsBehindTheRecordIfItHasReleasedItsSpans`.
