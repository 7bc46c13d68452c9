# An answer near the memory limit could never be rebuilt

**Found by** the engine tester. After its spans were gone, the resume of an admitted answer got only keep-alives on an idle cluster: from 95% of the
context limit, and from 60% with one of three nodes off.

**Cause.** A rebuild was one placement, whose tasks all hold their buffers at once. It also covers the answer, and can have fewer nodes than
the plan has slices. A helper in the open slice was charged for a summary that it does not produce. The gateway retried without limit or message.

**Fix.** That charge is gone. What still does not fit runs [in stages](../../docs/internals/memory.md#rebuilds-in-stages). Admitting only what one placement on the
fewest nodes can rebuild would have cut the context limit by 40%.

The gateway's other retries now end too: after 60 s without a granted placement, or after eight stalled ones. An assignment that a node drops is a stall after 15 s; it was sent for ever.

**Cost.** Stages run on one machine. A stream that waited for a machine that stays off for over 60 s now ends with `unavailable`, and its client must resume it.

**Tests.** `tests/recovery/test_rebuild_at_memory_limit.py`, `PlannerMemoryTest.RebuildsEveryAdmittedResponseOnTwoNodes` and `GenerationTest.FailsIf*`.
