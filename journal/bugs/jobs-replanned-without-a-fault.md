# Jobs with workers were planned again without a fault

**Found by** [a fault run](../faults-of-the-founder-and-workers.md), in which eight jobs ended with "no chunk arrives", one of them before any fault. It is only partly fixed.

**Search.** Five clients sent about 680 requests in 70 s to three real storage nodes of 8 MB and two workers, once with each build. Neither had a stall. Ten and eight jobs were planned again at once, because a node lacked the memory or an input.
In the simulator, an office without workers had no stall under overload. Three storage nodes with 6 or 12 workers, half of them on Wi-Fi, had up to nine in 90 s of overload.

| Cause | State |
|---|---|
| A source tells its consumer that a transfer waits behind more urgent ones, so that this is no stall. The parent's filter dropped that message in both directions | Fixed. I expected it to explain the simulated stalls, but their count did not change |
| Chunks between two workers wait in their parent's queue, which neither end can see. In the two traces that I read, that link was busy with other transfers | Open. The parent would have to track each relayed subscription |
| An idle worker changes its parent while an assignment is on its way | Left. The gateway had the failure 23 ms after the assignment |

**Tests.** `WorkerFilterTest.WorkerLearnsThatItsInputIsDelayed` and `WorkerWithoutAJobCanSendOnlyReportsAndSpans`. The open cause is `test_overloaded_workers_report_no_stall`.
