# Faults that the scenarios' seed had hidden

Seven of 44 scenarios failed once a person's first request stored a generation. The first guess was that the majority write delays tokens.
But the simulator drew every jitter from one generator, so any added message changed all later draws. With seeds 0 to 19, release 0.2.4 also
reproduced these traces only 1 to 20 times, and missed the limit of `laptop` 11 times.

| Scenario | Cause | Change |
|---|---|---|
| `laptop`: no session moved | The scheduler chose the source by copy time alone. It advised a node whose three sessions had all just moved, again and again, beside one with four | The node with the most sessions comes first. Failures fell from 15 to 8 of 20 seeds |
| `falling_link`: a request had no token after 86 s | Each chunk took 8 s at 20 Mbit/s. The last layer has few operations, so its stall timeout was 3 s, and a prefill at 39 of 40 layers was discarded | On a slow link, a stall must also outlast the previous layer's measured time. The first token came after 61 s |
| `drain_without_standby` | Its rebuild now recomputes a part of the prompt, which a review found to drop the other path | Recorded again. `drain_with_cached_prompt`, whose traffic was chosen to reach that path, has the former trace |
| Four others | Another order or number of plans and jobs. Their limits held, and their clients' events are unchanged | The traces were recorded again. No command, limit or seed changed |

## Independent draws

A latency is now a hash of the seed, its purpose, its link or disk, the message's kind and the current second. A counter for each stream was rejected:
one more catalog write would still shift every later write of that disk. Fault simulations hash the microsecond instead, for more interleavings.
Compute jitter is a hash of the node, the task's position and the layer. Arrivals are unchanged. The new draws exposed three more faults:

| Scenario | Cause | Change |
|---|---|---|
| `crash_past_deadline`: 2.5 s for a limit of 1.8, with 5 of 20 seeds | The retry stopped waiting as soon as a first span made a plan possible, because the late prefill was projected to need 3.3 s. It needed 0.07 | A retry ignores that projection, and waits while its own plan still meets the deadline |
| `shared_prefill`: 19.3 s for a limit of 18 | A waiting question was planned after the projected end but before the owner reported its rows, and computed them again | It waits one progress interval longer |
| `shared_prefill`: one of ten had no token after 20 s, with 4 of 20 seeds | Nine questions copied rows from one holder, and each plan assumed an idle link | The scheduler keeps a backlog for each holder's link. 0 of 20 seeds fail |

`laptop` then failed with 11 of 20 seeds. The scheduler advised an owner whose sessions had all just moved, and reserved the laptop for 2.8 s each time.
An owner that can move nothing now says so, and the scheduler advises the next one at once. 0 of 20 seeds fail.

**Open.** In `falling_link`, another transfer
sent 120 chunks over the slow link while the prefill sent 4.
