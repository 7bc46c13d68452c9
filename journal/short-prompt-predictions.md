# Predictions for short prompts

## Problem

40 people each sent about 40 tokens to two nodes of one thread with the 350M model. The last was predicted at 1.4 to 2.8 times its real time, so with a deadline of 1.5 times that time, about 9 were refused.

## Causes

1. A node's backlog included the 25 ms and the round trip in which a first token is committed and delivered. The node computes the next task meanwhile.
2. Every task paid for 32 more tokens, as the time to read the weights. That was [fitted](cost-model.md) on four threads. One thread has a quarter of the arithmetic, but most of the bandwidth.
3. The errors of all queued requests added up. The [admission window](admission-window.md) now bounds that.

Prefill times in milliseconds on one Zen 5 thread with 28 GB/s (`seqsplit bench --warm-up`, the best of three, on a busy host):

| Model | 8 tokens | 40 | 128 | 512 | Fixed cost, in tokens | Rate over bandwidth |
|---|---|---|---|---|---|---|
| 350M | 20.8 | 54.6 | Disturbed | Disturbed | 12 | 19 |
| Five layers of the 8B shape | 93 | 256 | 592 | 2,139 | 15 to 24 | 15 |

## Decision

The fixed cost is a node's operations a second over its bytes a second, in tokens, and at most 32. That is the weights' read at half of the bandwidth, and it also applies to the logits and to the measurement of a node's rate.
I kept 32 as the limit, because the office's machines have ratios of 25 to 50, and there are no measurements that support more. So their predictions hardly change.

For the first row's 40 tokens, with 4 ms for the logits, the predicted occupation was 105 ms against a real 59. A test now requires it within 15%.

## Results

The reported burst, with a deadline of 1.5 times its measured time. The builds alternated twice, with three rounds each, on three CPUs that other programs also used. The new build has the admission window too.

| | Greatest prediction over the measured time | Refused, of 40 |
|---|---|---|
| Before | 2.3, 2.0, 2.0, 2.0, 2.1, 1.7 | 4, 13, 8, 12, 14, 5 |
| After | 1.5, 1.4, 1.8, 1.6, 1.1, 1.1 | 0, 1, 3, 0, 0, 0 |

That is still not the 15% of long prompts. The probable cause is each node's estimate of its CPU share, which lowers its rate while other programs run; idle CPUs were not available to check that.
On saturated CPUs, the greatest predictions were up to 6 times the time, and the builds did not differ: 0, 4, 19, 0, 4 and 8 were refused before, and 0, 0, 21, 13, 0 and 11 after.
