# Records kept two copies for five minutes although a store was lost

**Found by** the reader of the journal, in [a measurement](../million-records.md): with one node off and another emptied, 5,112 of 17,595 records had two copies after 20 s.

**Cause.** A mass repair waits for an absent holder, which may be restarting. An emptied or removed store ended that wait only through its restoration, which starts once every member has answered. An unreadable store was awaited like an absent one.
The emptied store's own records were never deferred, as first assumed: those in the measurement were the absent node's.

**Fix.** No holder is awaited while any store is emptied, unreadable, or removed without a handover and not yet restored.

**Cost.** A reboot during such a period starts a mass repair.

**Tests.** `MassRepairTest.EmptiedStoreEndsTheWaitForAnAbsentHolder`, `CopiesOfAnUnreadableStoreAreRepairedAtOnce` and `RemovalOfAnotherLostNodeEndsTheWait`.
The last two first passed without the fix: every member had answered once before it was lost, so a restoration ended the wait. They now start with those members off.
