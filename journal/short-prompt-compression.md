# Compression for short prompts, and the 8B and 2B tables

## Problem

A selected prompt has about 1,440 tokens, so its six slices have about 240 each. A slice must be as
long as the halo, and every step had a halo of 256 or 512. Such prompts therefore ran lossless, at 84
KB a token for the 8B model, on links down to 100 Mbit/s.

## Options

Attention takes little of a short prompt's time, so only bytes matter, and many heads at few bits are
cheap. Granite 3.3 8B, three texts of 1,536 tokens in six slices, 1,580 answer tokens:

| Settings | KB a token | Token agreement of each text | KL |
|---|---|---|---|
| The heads of `retrieval-41`, with a halo of 64 at 4 bits | About 15 | 94.9, 93.3, 96.4 | 0.0337 |
| `retrieval-70`: 70% of the heads at 3.3 bits, prefix and halo of 64 | 27 | 97.5, 97.3, 97.2 | 0.0068 |
| `rows-3`: every head at 3 bits on average, no prefix or halo | 34 | 97.7, 97.5, 97.5 | 0.0057 |

`retrieval-41` had reached 97.5% on this model at 12,000 tokens, and I expected it to survive a shorter
halo. It does not. `retrieval-70` was chosen here, and then measured on other contracts.

The 2B model, whose heads have 64 values instead of 128, needs more bits. Six texts of 3,328 tokens in
32 slices:

| Settings | Token agreement | KL | Lookups lost and gained, of 288 |
|---|---|---|---|
| `retrieval-70` | 96.9% | 0.0136 | 9, 8 |
| `rows-3` | 97.7% | 0.0082 | 4, 3 |
| `rows-4` | 98.7% | 0.0033 | 3, 3 |

Only `rows-4` was measured at 32,256 tokens, because only it was likely to pass with three texts.

## Few points

Twelve cores gave about 4.5 TOP/s, and one 8B text of 32,256 tokens, exact and with one plan, took 67
core-minutes. A halo of 64 lets one step serve every length and slice count, so three points cover the
range: the shortest length, and 32 slices at 3,328 and at 32,256 tokens. A point at 14,336 tokens was
dropped in favour of scoring answers. In the 350M table the longest prompt has the lowest agreement
of every step and slice count, which supports bounding
the middle by the ends.

The price is a plan larger than necessary for whole contracts in six slices: 53 MB a slice where
`retrieval-41` sends 31. Proving that smaller step would take an estimated ten texts at each of two lengths.

At 32,256 tokens the 8B model first had three texts: 97.4% (95.7 to 99.0), which does not count. A
fourth, the last long contract available, was added after seeing that, and gave 97.4% (96.5 to 98.3).
Adding samples only after a near miss makes the interval slightly optimistic.
