# Decode beside a prefill

## Problem

Streams need 10 tokens/s, and a prefill's deadline needs most of the node. A step of many sessions
takes 100 ms or more, and a takeover must not wait for it.

## Options

| Option | Result |
|---|---|
| Put the decode rows into the prefill's batch | A token would wait for all layers of a slice. Not built |
| Whole steps between prefill stages | A new task waits for a whole step. Not built |
| Credit, with the next step due 85 ms after the last one's end, less its time | A simulated 32 ms step ran at under 10 tokens/s: it spans two bursts, and each delay moved the schedule |
| Credit, with a fixed schedule of one step in 90 ms (chosen) | Below |

Decode earns one millisecond for every two of prefill, and spends them in bursts of 10 to 30 ms. A step
is interrupted between its stages like any other pass. The credit is cleared when no prefill exists, so
that a new task starts at once.

An arriving chunk does not interrupt a stage unless a task of higher priority waits for chunks. A last
slice gets about 170 chunks, and each interruption idles the threads until the slowest finishes its
tile.

A generating task encodes its rows for the standby after its first token, not in each layer, because
no task waits for them.

## Measured

`executor_benchmark samples/supply-agreement.txt --threads 4`, granite-4.0-350m, 12,000 tokens in six
slices, on an otherwise idle host with an int8 peak of 0.79 TOP/s and 53 GB/s. Ranges of three runs:

| Sessions | Step alone, median | Rate beside a 1,984-token prefill | That prefill |
|---|---|---|---|
| 0 | | | 1.97 to 2.03 s |
| 1 | 11.4 to 12.4 ms | 10.8 to 11.0 tokens/s | 2.32 to 2.74 s |
| 5 | 27.3 to 31.3 ms | 10.9 to 11.0 tokens/s | 2.75 to 2.90 s |

A follow-up of 32 tokens, which decodes all of its context from chunks, took 104 to 132 ms there.
