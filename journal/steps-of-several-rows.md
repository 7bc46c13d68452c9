# Decode steps of 8 to 16 rows

## Problem

A speculative step, or a step of many sessions, has 8 to 16 rows. There the memory bandwidth and the int8 peak
bind at about the same time, so any moment without both costs time. Steps of the 8B model reached 65% to 69% of
the roofline on Zen 5, against 93% for one row. The aim was 85%. No change here alters a bit.

## The product alone, on Zen 5

One thread, 4,096 inputs, tasks of two panels from main memory. All variants ran in turn in one process on a busy
host. Medians of 150 samples, in GB/s of weights:

| Variant | 8 rows | 12 | 16 |
|---|---|---|---|
| 0.2.4: chunks of 32 KB, tiles of 6 rows and a remainder, four prefetches a step | 22.3 | 20.8 | 19.7 |
| Chunks of 8 KB | 23.9 | 22.4 | 18.3 |
| And tiles of equal height | 25.9 | 23.0 | 18.3 |
| And two prefetches a step | 26.3 | 22.5 | 18.0 |
| **The same with chunks of 16 KB** | 25.9 | 23.9 | 19.9 |
| 8 KB, prefetched 16 KB ahead | 27.0 | 23.1 | 18.7 |
| 16 KB, prefetched into the second-level cache | 24.6 | 20.3 | 19.5 |
| 8 KB, non-temporal | 25.1 | 22.5 | 18.0 |

Two chunks of 32 KB do not fit in a first-level cache of 48 KB, so the prefetches evicted the weights in use.

A profile of 12 rows then showed 9% of the product's time in the checksum. Only a partial tile summed the weights' words on its way, and
12 rows have none. Now the last tile does. In two further runs against 0.2.4:

| Change | 8 rows | 12 | 16 | 24 |
|---|---|---|---|---|
| Chunks, heights and prefetches | 1.07, 1.06 | 1.14, 1.06 | 1.08, 1.07 | 1.04, 1.05 |
| And the checksum | 1.13, 1.19 | 1.22, 1.16 | 1.08, 1.05 | 1.01, 1.00 |
| Both, with 4-bit weights (one run) | 1.54 | 1.32 | 1.06 | |

## Whole steps, on AVX2

`step_benchmark --model random:granite-3.3-8b,layers=8 --threads 8` on an otherwise idle EPYC virtual machine with 1.56 TOP/s.
Each row adds one change. Median and range of three alternated runs, in ms:

| Change | 8 rows | 12 | 16 | 12, at 12,000 tokens |
|---|---|---|---|---|
| The kernels of 0.2.4 | 35.8 (33.9-36.5) | 41.5 (41.3-46.6) | 51.6 (51.2-57.3) | 60.9 (55.6-63.5) |
| Chunks of 16 KB | 33.8 (31.8-34.9) | 40.1 (39.0-42.0) | 49.8 (48.8-52.4) | 54.8 (54.7-56.9) |
| The checksum, which AVX2 already had, so this row shows the noise | 31.5 (30.7-33.0) | 39.9 (38.3-40.4) | 48.6 (47.8-50.6) | 57.1 (55.3-60.8) |
| Quantise on all threads, not 8 rows on each | 32.6 (32.4-32.8) | 39.2 (38.8-40.9) | 47.9 (47.7-51.1) | 55.7 (54.9-59.7) |
| Tasks four times as long | 31.9 (29.2-32.7) | 39.7 (37.2-40.8) | 50.9 (47.7-51.2) | 55.7 (54.0-56.8) |
| **One attention tile for up to 80 queries** | 30.7 (29.7-34.7) | 38.2 (36.8-38.9) | 46.4 (45.9-48.5) | 58.4 (54.6-59.3) |
| Not kept: chunks of 8 KB | 32.9 (31.7-33.6) | 40.2 (38.7-41.9) | 48.9 (48.9-51.1) | 57.6 (54.9-59.5) |

Together they gain 1.09 to 1.17, but no single one of the last three exceeds the noise. Twelve rows now reach 76% of the int8 peak,
and sixteen 84%. **So the aim is missed.** On AVX2 the product of many rows itself stops at 86% ([linear-kernels.md](linear-kernels.md)).

Whole steps on Zen 5 are not measured: on the busy host, two runs of one binary differed by 30%.

**Wrong guess.** I expected the serial work between the products to be the main loss. Threads spent about 5% of a step waiting.
