# Tests for three issues that only real machines showed

**Found by** the [fault runs](../../docs/internals/faults.md#results) on six machines. None was reproduced on one host, also with release 0.2.0. So the tests guard the promises, but do not show that the causes are gone.

| Issue | Test | Attempt |
|---|---|---|
| Excess memory with two machines off | `test_survivors_of_two_lost_machines_keep_their_memory_bound` | With budgets of 400 MB, the peaks were 516 to 535 MB with 0.2.2 and 493 to 610 MB with 0.2.0, against bounds of about 840 MB |
| Stalls with a full cache | `test_thousands_of_cached_spans_stall_no_event_loop`, which limits the event loop's CPU time between two ticks to the 450 ms after which peers re-split | With about 5,000 spans on each node, 0.2.0 computed for 230 ms at the purge. With 3.6 times as many, this release computed for up to 281 ms. Several operations still visit every span |
| A pause on a link that falls to 20 Mbit/s | `tests/recovery/test_falling_link.py`, with a limit of 3 s, and the scenario `falling_link`, with 1 s | With 25 simulated sessions, no pause exceeded 0.8 s. Three real nodes on the testbed, with four streams and a prefill, paused for at most 0.82 s. The simulator has no packet loss or shared queue |

Each test on real nodes failed with a planted bug: a cache limit that was 1 GiB too high (1,349 MB), a quadratic erasure (1,115 ms), and chunks on the control lane (3.1 s). The scenario passed with the last,
because simulated control messages do not queue behind each other's transmission.

One suspect of the pause, the list of spans for a new scheduler, [has left the control lane](prompts-and-settings-delay-tokens.md).

## Growth during backups

A node [once grew by 730 MB](../online-backup.md) over two backups of 200,000 records, beside 25 streams. On three idle nodes with 60,020 records of 100 tokens, the answering node's anonymous memory peaked at 59 MB in the first backup and 62 MB in the second, from 40 MB.
The others stayed at 40 MB. So a backup keeps no memory for each record. The streams' cached contexts, which fill the budget by design, would explain the earlier growth. That run's budget was not recorded, and it was not repeated.
