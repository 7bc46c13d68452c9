# Where a short prefill loses a third of the peak

## Problem

On six virtual machines, tasks of about 250 rows computed at 64% of the int8 peak, where `seqsplit bench` reaches 82% to 87%.

## The division

Six nodes of one thread shared four CPUs of a busy Zen 5 virtual machine, behind the links of `office-local`. They had six layers of the 8B shape, and got eight prompts
of about 1,560 tokens in turn. `perf record -g` sampled the nodes, and a profile of the idle cluster was subtracted. One run, of 51 CPU seconds:

| Work | Share of the CPU time |
|---|---|
| Matrix products, at 84% of the peak | 82.9% |
| Attention | 4.1% |
| Normalisation, RoPE and quantisation | 1.5% |
| The codec | 0.8% |
| TLS | 1.0% |
| The kernel's network stack | 2.2% |
| Context switches, polling and interrupts | 4.1% |
| The event loop, the API and planning | 2.4% |
| Files | 0.5% |
| Page faults | 0.3% |
| Copies | 0.1% |

On four threads, `executor_benchmark` adds 1.5% to 2% for barriers. So the factors are 0.84 for the products, 0.83 for everything else and 0.98 for barriers, or 68%.
The cluster also had up to 33% of steal time. A request's fixed costs weigh seven times as much here as with 40 layers.

I had expected the codec, TLS, copies and page faults to matter. Together they are 2.2%.

## The products

The host's other hardware threads decide their speed. One thread multiplied 256 rows by weights from main memory, in TOP/s. The loop on registers alone gives 0.755.

| Kernel | Beside a compiler | In a quiet minute |
|---|---|---|
| 8 bits | 0.51 to 0.57 | 0.73 |
| 7 bits, Winograd | 0.53 to 0.56 | 0.95 to 1.00 |

Beside a compiler, a loop of mixed vector instructions ran 2.3 a cycle. Winograd's tile has 1.78 vector instructions for each plain multiplication, with its loads, and the 8-bit tile 1.42.
So a shared core gains nothing from fewer multiplications, and a quiet one is within 4% of the peak at 8 bits.

The profile showed 6.5% of both tiles outside their loops. g++ 12 kept the address of each vector of sums on the stack, and a second copy of the sums for a loop that runs zero times.
These are medians of paired samples of two builds in one process, with 4,096 and 12,800 inputs, as ratios to the earlier code's speed:

| Change | Winograd, AVX-512 | 8 bits, AVX-512 | AVX-VNNI | AVX2: 7 bits; 8 bits |
|---|---|---|---|---|
| One address for a tile's sums | 1.06 | 1.00 | 1.00 to 1.03 | Not measured |
| **And loops that run at least once**; three series | 1.00; 1.04 to 1.06; 1.02 to 1.03 | 1.01 to 1.03 | 0.99 to 1.02 | 1.00; 1.00 to 1.02 |
| Also prefetch the next tile's sums | 1.01 to 1.03 | | | |
| Also unroll the loop four times | | 0.89 to 0.92 | | |

That gain is too small to see in whole prefills on this host. On an idle Zen 3 machine, six slices of 1,536 tokens took 1,362 to 1,491 ms in release 0.3.1 and 1,393 to 1,398 ms now.

## When a plan has 7-bit rows

All six nodes of the profile chose the `plain` kernel, at 0.96 to 0.98 times the 8-bit rate, and the tasks then ran at 8 bits. In about 25 other starts on that host,
the chosen kernel measured 0.94 to 1.45. A default plan has 7-bit rows only if all of these hold:

| Condition | What would widen it |
|---|---|
| Enough nodes chose a kernel that gains | Cores of their own. A node measures only when it loads the model |
| The prompt has 768 to 3,328 or 5,632 to 13,312 tokens | Measuring a `-7bit` step between and above those lengths |
| For passages or a digest, the step's `seven_bit_score` reaches the selection floor | Scoring the step at 7 bits |
| Documents are at least 40% of the prompt | |

Preferring Winograd's kernel in a tie would gain up to 1.3 on a core that becomes quiet, and lose 7% on one that stays shared. Over those starts that is about even, so it was not changed.

## Not built

| Idea | Why not |
|---|---|
| `SO_RCVLOWAT` for a large frame | `link_benchmark`'s receiver already woke only 33 to 57 times a megabyte. It took 6.5 to 7.1 ms a megabyte and the sender 1.6 to 2.5, or about 4% of a request |
| Broadcasts as memory operands, for fewer instructions | A tile would need 28 loads in 12 cycles, where a core does 24. It would gain only on shared cores |
| A faster attention kernel | Its two products take 60% of its time, and it reaches 75% of the peak on a quiet core |
