# Where a first token's time goes

The main job is one unseen contract of 12,000 tokens, read whole by the 8B model on six machines with the office's links.

## Size

**This is below the full size.** No virtual machines were available, so the six nodes shared one otherwise idle host of 32 cores, with 5 pinned cores each instead of 8.
Its processor had only AVX2. A node's int8 peak was 0.67 to 0.87 TOP/s, about a seventh of an [office machine's](../docs/performance.md#method-of-the-other-figures), so the links matter less here than in an office.
The weights were random, with the 8B's shape and calibration table. The code was that of 89dd631f. Each run is a new cluster with three requests, one at a time.

```sh
scripts/testbed up --detach --threads 5 --model random:granite-3.3-8b,tokenizer=ibm-granite/granite-3.3-8b-instruct \
    --serve-argument=--borrow-calibration --serve-argument=--selection-floor=0.85 --serve-argument=--memory-budget-mb=4550
PYTHONPATH=tools:python python3 tools/time_phases.py -- --documents contracts/ --tokens 12000 --verify 0 \
    --arrivals sequential --requests 3 --scope whole --deadline-ms 120000 --max-tokens 16 --min-tokens 16
```

## The table

Times are in seconds: the median, and in parentheses the 99th percentile, which of three requests is nearly the slowest.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| **First token** | 54.1 (64.2) | 48.8 (48.8) | 47.2 (52.3) |
| **The limit** | 41.8 | 38.7 | 41.4 |
| First token over the limit | 1.29 | 1.26 | 1.14 |
| Upload and delivery, on one node | 0.07 (0.07) | 0.07 (0.12) | 0.07 (0.07) |
| Tokenising and planning, on one node | 0.02 (0.02) | 0.01 (0.02) | 0.01 (0.01) |
| Prefill: half of the machines had finished | 53.6 (55.9) | 43.1 (47.5) | 45.3 (51.3) |
| Prefill: 90% | 54.0 (60.8) | 46.6 (48.2) | 46.8 (51.8) |
| Prefill: the last | 54.0 (64.1) | 48.7 (48.7) | 47.1 (52.1) |
| The long tail, as the difference of those two rows | 0.0 (3.3) | 2.1 (0.5) | 0.3 (0.4) |
| Sampling, and storing the token on two machines | 0.06 (0.10) | 0.02 (0.04) | 0.05 (0.06) |
| Until the 90%: CPUs busy, mean of the machines | 91% | 93% | 95% |
| Link busy with sending: mean; the 100 Mbit/s machine | 7%; 22% | 7%; 20% | 7%; 19% |
| A thread blocked on the disk | 0% | 0% | 0% |
| A task's mean compute; its wait for earlier slices' chunks | 52.4; 1.8 | 43.5; 0.9 | 45.8; 1.1 |
| Which machines were last | 5, 5, 4 | 5, 2, 0 | 5, 4, 3 |

Sending overlaps computing. With six machines, the 90% point is midway between the last two. Task times are the nodes' own, and the shares come from `/proc` every 40 ms.

**The limit** is the linear layers' arithmetic at the sum of the nodes' peaks: 39.1 layers of 199 million weights, two operations each, for 12,065 tokens, or 188 trillion operations.
The last layer needs only its keys and values. `seqsplit bench` measured 4.50, 4.86 and 4.54 TOP/s, on all six sets of cores at once. Attention is left out, because plans compress it; exact attention would add 48 trillion.
The limit is not strict: [7-bit rows](seven-bit-passages.md) can exceed the AVX2 peak. The busiest link needed about 11 s.

**Why the last were last.** No fault occurred, and no request was split again. Machine 5, on the 100 Mbit/s link, was last in four of nine requests. It waited little, 0.4 to 0.9 s, and in run 1 computed longest, 56.1 s.
So the last ones computed for longer, and did not wait for others. The table does not separate more work from slower cores. In run 1, which has the worst tail, the host's virtual CPUs waited 433 s in all, against 8 and 39 s in the others.

## What it says

The machines were busy, within 1.3 times the limit. Neither the tail nor coordination is worth more than a tenth here, so a gain must give each machine less to do.
At an office machine's peak of 5.8 TOP/s, the same arithmetic takes 5.4 s, and the 100 Mbit/s link's 11 s would bind first, so the planner must give that machine less. That case is not measured here.
No speed work was done.

## Runs that gave no table

- **Questions about a clause**, idle, at 300 an hour and at 2,400 an hour. All 156 were refused with the 4 s deadline, and none failed. These nodes need about 6 s for 12% of a contract.
- The same with a deadline of 12 s: all 45 were refused as `deadline_unreachable`, and so were 12 of release 0.3.0. The likely cause, which was not confirmed, is that the testbed downloads only the model, so the nodes had no sentence encoder and selected nothing.
  On a host with the encoder in its cache, a narrower model selected 12%.

So passages, load and decoding have no table yet. The next run needs the encoder in the cache, and machines with AVX-512 VNNI.
