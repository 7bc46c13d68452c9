# Loading models

## Problem

A node should start in seconds, six may start at once on one host, and no damaged or stale file may
change a number.

## Converted weights: map or copy

Mapping the cache file would let local nodes share memory and start at once. But a mapped file can
change after it is checked, and its pages are small. So the file is read into one private buffer in
huge pages, and each 2 MB chunk is checked there with XXH3, seeded by the file's name.

Median decode step in ms on four threads of a busy host, five alternating runs, with huge pages
switched off by `prctl` for the second column:

| Model | Huge pages | Small pages |
|---|---|---|
| granite-4.0-350m | 13.3, 7.2, 6.2, 13.3, 13.5 | 10.3, 7.5, 6.1, 15.5, 14.5 |
| Four layers of the 8B shape | 39.8, 32.2, 16.8, 17.0, 20.1 | 48.9, 19.8, 20.9, 22.0, 23.1 |

I expected a clear gain. The small model shows none above the noise, and the large shape is faster in
four of five pairs, by 13 to 23%. The copy stays for safety: the default model loads from the cache in
0.5 to 0.8 s, against 3.8 to 4.8 s for a first load. In that time, clearing pages (31%) and parsing
`tokenizer.json` cost more than reading the weights (5%).

Processes do not wait for each other's conversion. Each converts on its own threads and one writes
the file, so a paused process blocks nobody.

## The cache key

A version number alone is easy to forget. The key also hashes a probe matrix as the kernels pack it,
so a change to their layout or rounding invalidates the cache by itself.

## The model hash

Hashing the converted bytes would tie records and calibration tables to the packed layout. The hash
covers the source files instead. Their SHA-256 is stored with the inode, size and timestamps, and is
trusted only to find an existing conversion: before converting, the files are hashed again.

## Checking the formats

Each GGUF type is written with random bits by the `gguf` package and must give the same logits hashes
as its decoded values in safetensors. SmolLM2-135M in BF16 from the converter of ik_llama.cpp gave the
same prompt tokens and logits hashes as its safetensors files.

Families are compared with `transformers` by how far the
engine's greedy tokens fall below the largest logit: 0.001 to 0.008 standard deviations when right,
and 0.40 to 2.6 with a wrong multiplier or RoPE setting. libFuzzer with the address and
undefined-behaviour sanitizers ran 1.26 million inputs through the GGUF, safetensors and
configuration parsers without a finding.
