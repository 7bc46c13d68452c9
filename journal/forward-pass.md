# One forward pass, as a coroutine

## Problem

Prefill, batched decode, takeover, calibration and the reference run must give the same bits. A node
must also be able to stop a prefill within milliseconds, wait for chunks without holding the CPU, and
send a layer's summary before it attends.

## Structure

| Option | Against |
|---|---|
| Separate prefill and decode functions | Two places in which an operation order can differ |
| A state machine with a stage variable | The order of a layer is spread over a switch |
| A thread for each task | Priorities and the decode share become the kernel's decisions |
| One coroutine over a batch of rows (chosen) | g++ 12 needs a promise type of 40 lines |

These were compared on paper. `ForwardPass::Run` is the whole layer loop in 40 lines. A decode step is
the same pass with one row from each session.

The first plan was to preempt between layers. One layer of a 12,000-token exact prefill takes about
250 ms on four threads, so decode could not have kept 10 tokens/s. Threads now check for a yield after
each tile of rows or attention tile.

A head's context is one list of blocks, newest first, and a query folds a suffix of it. The list
depends only on the plan and the position, so dividing a slice between nodes, or a lossless plan's
slices, cannot change a bit. Folding the attention sink first would let more blocks be skipped, but a
slice could then not start on its own rows before the first slice's chunk arrives. It was not tried.

A task that does not generate reuses one layer's cache memory for every layer, and chunks stay
compressed until their layer runs.

## Dividing the linear layers between threads

Either each thread takes a tile of rows through a stage's matrices alone, or all threads share a tile
and divide each matrix, with a barrier after each. Random weights, 2,000 tokens, variants alternated
in one process on a host with a load average of 15 to 30 on 32 threads. Each figure is the median of
the paired time ratios.

| granite-4.0-350m shape, 4 layers, 60 rounds | 4 threads | 8 threads |
|---|---|---|
| A thread takes 128 rows | 1 | 1 |
| The same, with row strides padded by a cache line | 1.02 | 1.00 |
| 64 rows, padded | 1.01 | 0.91 |
| 96 rows, padded | 0.98 | 0.95 |
| 256 rows, padded | 1.11 | 1.05 |
| Shared tiles of 288 rows, padded | 1.15 | 1.07 |
| One shared tile, padded | 0.98 | 0.90 |

| Llama 3.1 8B shape, 2 layers, 8 threads, 20 rounds | Ratio | Fastest round |
|---|---|---|
| Shared tiles of 384 rows | 1 | 269 ms |
| 288 rows | 1.12 | 275 ms |
| 576 rows | 0.85 | 279 ms |
| One shared tile | 0.75 | 255 ms |
| A thread takes 128 rows | 0.79 | 271 ms |

The fastest rounds are all within 9%, so the differences come from contention: a descheduled thread
stalls every barrier. Office machines run other programs, so fewer barriers won. Small models use
tiles of one KV block a thread ([slice-efficiency.md](slice-efficiency.md)). Large ones share tiles of 144 rows for each thread, because private
tiles would read 200 MB of weights for every tile, and one whole tile cannot be interrupted.

The guess that strides of 4,096 bytes cause cache conflicts was wrong; padding was dropped.

## The chunk codec

Nanoseconds for one key and one value of size 64, one thread, in cache, fastest of 300 rounds. The
bytes are the same in both versions.

| Encoding | Encode, by row | By block | Decode, by row | By block |
|---|---|---|---|---|
| Means | 186 | 28 | 4 | 3 |
| 5 bits | 293 | 210 | 110 | 79 |
| Cache precision | 53 | 11 | 50 | 17 |

The second version has a constant head size, and transposes four value rows at a time, so that the
compiler vectorises its loops for the baseline processor. In a profile of six slices the codec is then
about 2% of the samples, which did not justify a version for each instruction set.

## What remains outside the matrix and attention kernels

From a profile of the six slices of 12,000 tokens on four threads, as shares of all samples: writing
outputs 3.8%, normalising and quantising activations 3.3%, starting and finishing attention tiles
2.4%, waiting at barriers 1.8%, RoPE and rotation 1.1%, page faults 0.8%.

Prefetching a tile's queries before it starts and before it finishes moved at most 0.5% of the samples
and was dropped. Sorting attention tiles by cost, and cutting a short follow-up into 48-query tiles,
are kept for balance, but their gain was below this host's noise.

## Accuracy

Mean KL divergence from fp32 `transformers` over the last 1,024 positions, with exact attention, before
[channel scales](channel-scales.md) lowered it further (`tools/engine_probe/measure_kl.py`):

| Model | Tokens | Documents | KL |
|---|---|---|---|
| granite-4.0-350m | 1,024 | 3 | 0.0063 to 0.0074 |
| granite-4.0-350m | 8,196 to 11,799 | 3 | 0.0051 to 0.0065 |
| SmolLM2-360M-Instruct | 1,024 | 1 | 0.0052 |

The error does not grow with the context. For a model with a key bias, the mean of that bias after
RoPE is subtracted from every key. No real Qwen2 checkpoint was available to measure that.
