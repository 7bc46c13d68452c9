# The runs behind the published figures

## Problem

The figures in docs/performance.md came from four commits and several sets of machines. One binary's idle
median differs by 20% between sets, so those figures could not be compared with each other. Every figure
on separate machines was therefore measured again, on one commit and one set. The idle and overload runs
were then repeated on a second set, because later commits changed the event loop's priority (350fec4) and
the order of standby copies (992a7d6).

| Figures | Commit |
|---|---|
| `office`, second set: idle, and 35,000 an hour | 992a7d6 |
| `office`, first set; the 8B shape, 32 machines, one `office` machine against the peer, `seqsplit capacity` | 9918776 |
| The 4-thread rows against the peer | The engine of 9918776 |
| `office-local`; kills 35 s apart; 10,000 simulator seeds | 5f0f75f |
| The fault table on `office-local` (four other CPUs compiled for three minutes of it) | 992a7d6 |

## Method

- The first set's runs followed each other on the same node processes, in this order: idle, follow-ups, 1,500, 4,500
  and 35,000 an hour, mixed contracts, the power loss. Every run is published, and none was repeated for
  a better result. The second run on 24 wired machines was added because five requests were too few.
- The first set's six machines were also among the 32, the 24 and the 16.
- A wrapper around loadgen resized the contracts once. It compared at most 20 responses a run with
  their records, and all 35 of the power loss. None differed.
- The int8 peaks are from `seqsplit bench --threads 8 --tokens 2000` on each machine before the runs.
- The peer ran once a model, without its warm-up, and `seqsplit bench` followed on the same machine.
- The operation counts of 11 and 185 TOP are estimates for compressed plans. `seqsplit bench` counts 13.7
  and 200 TOP with exact attention.

| Before the run | Prefill rates that the nodes reported, TOP/s: sum (range) | Uplinks, Mbit/s: median (range) |
|---|---|---|
| First set idle, seeds 1, 2 and 3 | 26 (3.6 to 4.9), 23 (2.0 to 5.0), 23 (2.1 to 4.5) | 411 to 439 (103 to 925) |
| 1,500 an hour | 23 (2.2 to 4.9) | 518 (98 to 925) |
| 4,500 and 35,000 an hour | 25 (3.7 to 4.9), 24 (2.9 to 4.7) | 525 to 538 (99 to 849) |
| Mixed contracts on 6 and 32 machines | 25 (3.7 to 5.9), 133 (3.3 to 6.0) | 589 and 475 (101 to 922) |
| Second set, all six runs | 22 to 24 (3.0 to 5.3) | 387 to 641 (99 to 902) |
| The power loss | 23 (3.1 to 4.5) | 584 (100 to 803) |
| 8B shape, `office` | 26 (3.7 to 4.9) | 554 (101 to 899) |
| 8B shape, 32, 24 and 16 wired | 131 (1.6 to 5.1), 89 (2.4 to 4.3), 58 (2.6 to 4.1) | 603, 820 and 856 (236 to 995) |

## Idle runs

Each has 12 requests. On the second set the two commits alternated, with a restart before each run.

| Set, commit | Medians | Worst | Predicted within 15% |
|---|---|---|---|
| First, 9918776 | 1.30, 1.06 and 1.39 s | 1.94, 1.50 and 2.02 s | 25%, 92% and 42% |
| Second, 9918776 | 1.10 and 1.08 s | 1.28 and 1.34 s | 58% and 67% |
| Second, 992a7d6 | 1.08, 1.08 and 1.08 s | 2.09, 1.22 and 1.34 s | 92%, 75% and 83% |

The commits do not differ measurably when idle. Their overload runs, 5,000 and 4,300 an hour, were on
different sets, whose rates were 24 and 22 TOP/s, so they do not show whether the commits differ there.

In the run with the 2.09 s request, no request took over 1.09 s at its gateway. Five refusals of the two
overload runs also took over a second. A lost SYN on the client's link would fit; that was not checked.

## What the runs showed

- One unsteady machine set the first set's idle time. Its task overran the most in 14 of the 15 requests
  that took over 1.25 times their prediction, by up to a factor of 2, and every later slice waited. The
  planner did shrink its slice, to about 1,400 tokens.
- The machine that lost power was that same one, because it was the scheduler at the time. The loss of a
  faster machine was not measured.
- The 8B shape gains little beyond 24 machines, because the planner uses only 21 or 22.
- The first request after the start was the slowest on 32 machines (4.28 s).
- The scheduler's CPU time could not be separated from the transport's, since they share a thread.

## Earlier figures

These are from other machines. The hour at 300 requests, and 32 machines below overload, were not
measured again.

| Commit | Run | Result |
|---|---|---|
| 3d5aa01 | `office`, 300 an hour for an hour | 301 of 301 within 4 s; median 1.11 s, p99 2.12 s; 73% predicted within 15%; every stream at 10 tokens/s or more |
| a8fd98e | `office`, idle, 20 requests | Median 1.04 s, p99 1.20 s; all predicted within 15% |
| a8fd98e | `office`, 600 an hour for 4 minutes, with a power loss | 48 of 48; median 1.23 s, p99 2.63 s |
| 543da4a | `office`, 1,500 an hour for 12 minutes | 294 of 295; median 1.18 s, p99 3.16 s; 91% predicted within 15% |
| 543da4a | `office`, 35,000 an hour for 2 minutes | 3,750 an hour on time; p99 of refusals 0.21 s |
| a8fd98e | Mixed contracts on `office`, 7,500 an hour | 5,100 an hour on time |
| 543da4a | Mixed contracts on 32 machines, 15,000, 25,000 and 40,000 an hour | 13,900, 21,400 and 28,700 an hour on time. Every refusal at 15,000 was of one of the four longest contracts |
| 3d5aa01 | 8B shape, 4 bits: `office`, 16 and 22 wired | 10.3 s, 4.75 s and 4.83 s |
| 543da4a | 8B shape, 4 bits, 28 wired | 4.44 s |
| d5a6d63 | 8B shape, 8 bits, 32 wired | 4.19 s |
| 3d5aa01 | One `office` machine, the peer and seqsplit | 17.9 s and 3.8 s; 8B shape, 163 s and 56 s |
