# Two releases on the same six machines

## Question

What do [selection on peers](selection-latency.md), [7-bit products](seven-bit-products.md), [zones](zones.md) and the
[rule for erratic nodes](erratic-nodes.md) give against release 0.2.4, with the office's links and the 8B's shape?

One 32-core host cannot give six nodes 8 cores each, and its nodes share memory bandwidth, so this needs six machines and a client.
The [previous run](routing-in-the-office.md) had no 0.2.4 to compare with, and two of its machines had much steal time.

## Method and stand-ins

- The machines have 8 virtual AMD EPYC Zen 3 cores with only AVX2, and an int8 peak of 1.3 to 1.5 TOP/s: **about a quarter of the office's**.
  Five were replaced for 16% to 45% steal time, which then appeared on others.
- The links have the office's caps and MTU. Delay, jitter and loss apply to what the Wi-Fi hosts send. Traffic passes through tunnels that use the nodes' cores.
- The weights of the 8B and of the draft model are random, with a borrowed calibration table. The tokenizer and the encoder are real.
  The probes and the expansion run, but decide nothing. The selection floor is 0.85, and the memory budget 4,550 MiB.
- Each request has a new key and a CUAD contract of 12,000 tokens with a unique first line, pasted before its question.
