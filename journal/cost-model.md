# Cost model: one unit of work, and one measured rate for each node

## Problem

Slices of different lengths and positions have different mixes of linear layers, attention and chunk
conversion. A node reports one rate, so the weights of those parts must make the rate independent of
the slice.

## Fit

The executor ran eight slices of 256 to 3,200 tokens and two follow-ups of 32 and 160 tokens, lossless
and with the starting plan, on the granite-4.0-350m shape (8-bit) and on four layers of the 8B shape
(4-bit). It had 4 threads with AVX-512 VNNI on a busy host, and each time is the best of three or four.
The weights were fitted to the logarithm of the 40 times, with a weak prior.

| Cost, in int8 operations of a linear layer | Guess | Fit | In the code |
|---|---|---|---|
| An operation of attention's two products | 1.15 | 0.80 | 0.85 |
| Softmax, for each score | 130 | 158 | 150 |
| Norms, activations and quantisation, for each value | 200 | 134 | 140 |
| Decoding a value at cache precision | 300 | 377 | 350 |
| Decoding a quantised value | 300 | 825 | 800 |
| Encoding a quantised value | 300 | 615 | 800 |
| Fixed cost of a layer | 24 tokens | 12 tokens and 0.7 G operations | 32 tokens |

The mean error was 7.4% (worst 40%) with the guesses and 4.8% (worst 18%) with the fit. The guesses
erred most for short tasks after a long context, where decoding the quantised rows dominates. In the
guessed units, slices of 1,000 tokens or more ran at 0.65 to 0.93 of the int8 peak, hence the initial
rate of 0.75. The weights were not fitted on AVX2 or Arm.

## The slowest node sets the pace

On the testbed (office links, six nodes of 2 threads, unpinned, busy host), each task's compute time was
unbiased, yet six idle first tokens came 1 to 13% after their predictions: the request waits for
whichever node is slow that time. The simulation now adds 2% for each doubling of the task count, and
25 ms in place of 10 for the commit and delivery.

In a later run of 20 idle requests, the median of measured over predicted time at the gateway was 0.98,
and 18 were within 15%. At the client, which adds the upload over Wi-Fi, 17 were.

## Decode is corrected by measurement

The decode model divides weight and context bytes by the memory bandwidth measured at start-up. Under
load it could be off by a factor of two either way, because that measurement is a single sample on a
shared host. An owner whose decode really took a third of its time then finished over a second after
the other nodes. Each worker now reports the smoothed ratio of its measured step time to the model's
(`decode_time_factor`); values from 0.54 to 2.05 were seen. See [admission-margin.md](admission-margin.md) for the effect.
