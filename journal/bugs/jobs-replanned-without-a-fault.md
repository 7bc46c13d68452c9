# Jobs with workers were planned again without a fault

**Found by** [a fault run](../faults-of-the-founder-and-workers.md), in which eight jobs ended with "no chunk arrives", one of them before any fault. It is only partly fixed.

**Search.** Five clients sent about 680 requests in 70 s to three real storage nodes of 8 MB and two workers, once with each build. Neither had a stall. Ten and eight jobs were planned again at once, because a node lacked the memory or an input.
In the simulator, an office without workers had no stall under overload. Three storage nodes with 6 or 12 workers, half of them on Wi-Fi, had up to nine in 90 s of overload.

| Cause | State |
|---|---|
| A source tells its consumer that a transfer waits behind more urgent ones, so that this is no stall. The parent's filter dropped that message in both directions | Fixed. I expected it to explain the simulated stalls, but their count did not change |
| Chunks between two workers wait in their parent's queue, which neither end can see. In the two traces that I read, that link was busy with other transfers | Open. Tracking each relayed subscription was not enough; see below |
| An idle worker changes its parent while an assignment is on its way | Left. The gateway had the failure 23 ms after the assignment |

**Tests.** `WorkerFilterTest.WorkerLearnsThatItsInputIsDelayed` and `WorkerWithoutAJobCanSendOnlyReportsAndSpans`. The open cause is `test_overloaded_workers_report_no_stall`.

**Attempt.** The parent tracked the transfers that it relays, and reported a delay in the source's name. Stalls in seeds 1 to 4 went from 3, 5, 12 and 13 to 4, 6, 7 and 4. In the one remaining stall that I traced, the source had sent 43 chunks in 3 s,
for another subscriber of the same job, beside 190 of another worker to the same parent. No transfer of the source was more urgent.

Reporting a delay behind equally urgent transfers too would cover that, but would also hide a dead link from a job whose other transfers advance. The change was dropped, because its gain was within the differences between seeds.
