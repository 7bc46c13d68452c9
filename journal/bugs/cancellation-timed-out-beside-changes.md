# A cancellation got 503 beside many changes

**Found by** the independent tester of the final record. Beside 40 renamings, with every node up, a cancellation got 503 "Fewer than two machines can store the record". Release 0.3.0 has it too.

**Cause.** The final length of a cancelled response needs a Paxos slot, and the call had 6 s in all, while every other ordered change has 20 s. The first read of a cancelled response waits for the same slot.

**Fix.** Once the record is committed, both calls wait for the slot for `kOrderingTimeout`, and their 503 then names the final length. No other record call needs a slot under the short timeout: changes of the registry have their own, and a stream has none.

**Cost.** If no slot can be decided although the node has its lease, the 503 comes after 20 s, not 6.

**Tests.** `DelayedFinalLengthTest` in `cancellation_finalizer_test.cc`. Both failed without the fix. The finder's script passes.
