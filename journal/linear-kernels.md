# Linear kernels

## Problem

The linear layers should reach 75% of the int8 peak on five instruction sets with the same bits, and
decoding should reach the memory bandwidth. The method of comparison is in
[int8-attention.md](int8-attention.md). Figures are from one thread of a shared Zen 5 virtual machine.

## One source for five instruction sets

The algorithms use the compiler's vector types over a layer of about 30 lines for each instruction
set. Weights, keys and values share one panel layout, so one tile product serves all three. The
instruction set is enabled by a pragma after the standard headers, not by compiler flags: with flags,
the linker may keep an AVX-512 copy of a shared inline function. The digest test runs under qemu as a
Haswell and a Nehalem to check that.

Two things that g++ 12 did silently, both found with `perf annotate`:

| Finding | Fix | Gain |
|---|---|---|
| `__builtin_convertvector` between bytes and 32-bit lanes became scalar code | A layer function for narrowing; a 4-bit layout that needs no widening | With the epilogue moved to each row tile, 61% to 68% of the peak on 96 x 1,024 x 1,536; 4-bit decoding from 34% to 63% of the bandwidth |
| A function that only prefetches was deleted as having no effect | An empty `asm volatile` | 73% to 75% on a layer of the default model; 85% to 89% on 192 x 4,096 x 4,096 |

## Other changes

| Change | Before | After | Kept |
|---|---|---|---|
| Prefetch the next chunk at an even rate: 16 rows, share of the peak | 43% | 61% | Yes |
| The same: 8 rows, share of the bandwidth | 46% | 67% | Yes |
| The same, with short chunks: one row of 4-bit weights | 67% | 86% | Yes |
| Prefetch into the first-level cache, not the second: 8 rows | 67% | 78% | Yes |
| Prefetch the next input row while quantising | 80.5% | 81.9% | Yes |
| Chunks of 64, 256 or 512 steps in place of 128, at 4,096 inputs | 86.5% | 82%, 86%, 86% | No |
| 48 to 192 rows a call, in place of 126 | 75% | 75% to 76% | No |
| Unroll the inner loop by 2 or 4 | 80.8% | 81.4%, 81.5% | No: AVX-VNNI lost 2 to 10 points |

A wrong guess was that the peak loop flatters the processor by multiplying zeros. Random operands ran
at the same rate (667 against 669 GOP/s).

## AVX2 without the sign transfer

`vpmaddubsw` multiplies unsigned by signed bytes and saturates at 16 bits. The usual exact form moves
one operand's sign to the other, so 32 products take four instructions. The peak loop has three.

| Product | Share of the peak |
|---|---|
| Sign transfer, tiles of 4 rows by 2 vectors | 74% |
| The same with 8 by 1, 3 by 2, or 2 by 4 | 78%, 72%, 70% |
| Weights as unsigned bytes, ignoring saturation (wrong results; the bound on the gain) | 92% |

Saturation needs two adjacent activation codes whose sum exceeds 128 in magnitude. For rotated,
roughly normal activations that is about 1% of the pairs. Their second codes go to a list, which is
multiplied separately and takes 4% of the kernel's time. The sums are exact, and a whole layer went
from 73% to 86%.

Attention keeps the sign transfer. A query has only 64 values, so its codes are larger relative to
127; an estimated 17% of its steps would need the list, which would use up the gain.

## 4-bit weights

A group of 32 weights is stored as nibbles with an integer multiplier and minimum, and expands to int8
codes. Sums therefore stay in integers over a whole row, and the int8 tile product is reused. On
granite-4.0-350m the KL divergence from fp32 is 0.19 and 0.16 (2,048 tokens of two contracts), and the
top token agrees at 82% and 81% of the positions. No larger model was measured.

## Against ik_llama.cpp

On a loaded host the peer spent 44% to 51% of its time in thread barriers, so wall times on several
threads would have overstated the gain. These are user CPU seconds of a prefill on one thread, less
loading. Both programs ran side by side, once each, at a load average of about 55 on 32 processors.

| Work | ik_llama.cpp | seqsplit | Ratio |
|---|---|---|---|
| granite-4.0-350m, 12,000 tokens, AVX-512 | 135 | 26 | 5.2 |
| The same, both limited to AVX2 | 231 | 87 | 2.7 |
| 8B shape, 2,048 tokens (Q4_0 for the peer, 8 bits here) | 160 | 56 | 2.8 |
