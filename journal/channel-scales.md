# Channel scales for the linear layers

## Problem

With one scale a row after a Hadamard rotation, the linear layers gave most of the engine's KL
divergence from fp32. The part that comes from rounding activations also differs between two plans, so
it counts against the accuracy floor.

## Options

A PyTorch model of granite-4.0-350m on 1,024 tokens of a contract. All linear layers rounded: KL
0.0056, or 0.0035 for the weights alone and 0.0025 for the activations alone. Repeats with small
changes suggest that differences under 10% are noise.

| Change, in every layer | KL |
|---|---|
| None | 0.0056 |
| Rotation in blocks of 256, or of 1,024 | 0.0050, 0.0051 |
| Norm weights folded into the matrix | 0.0089 |
| Their square roots folded in | 0.0051 |
| Columns scaled to equal norms | 0.0044 |
| SmoothQuant scales from the measured text itself (an upper bound on the gain) | 0.0028 |

One kind of matrix at a time, where `c` is a column's norm after each row is normalised, and `e`
estimates the input from the weights (the norm weight; for the down projection, the product of the
gate and up row norms):

| Column scale | Query, key, value | Gate and up | Down |
|---|---|---|---|
| 1 | 0.00150 | 0.00156 | 0.00186 |
| 1 / c | 0.00113 | 0.00110 | 0.00155 |
| e^0.5 / c^0.5 | 0.00130 | 0.00120 | 0.00098 |
| **e^0.25 / c^0.75** | 0.00111 | 0.00109 | 0.00091 |
| SmoothQuant, from a run on random tokens | 0.00049 | 0.00087 | 0.00122 |

An estimate of the residual stream's channels from the embedding and the output matrices gained
nothing (0.0020 to 0.0025, against 0.0021).

## Choice

e^0.25 / c^0.75 needs no forward pass during conversion and costs nothing at run time. Scales from a
run on random tokens would gain about 0.0008 more, but conversion would then have to run the model.

| Engine against fp32 `transformers` | Before | After |
|---|---|---|
| granite-4.0-350m, 12,000 tokens of two contracts | 0.0055, 0.0061 | 0.0044, 0.0043 |
| SmolLM2-360M-Instruct, 1,536 tokens of two sample contracts | 0.0035, 0.0035 | 0.0028, 0.0030 |

The first version summed column norms in floats. GGUF stores query and key rows in another order, so
the same model gave different bits from the two formats, which the format tests caught. The sums are
now in fixed point.
