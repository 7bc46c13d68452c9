# Two releases on the same six machines

## Question

What do [selection on peers](selection-latency.md), [7-bit products](seven-bit-products.md), [zones](zones.md) and the
[rule for erratic nodes](erratic-nodes.md) give against release 0.2.4, with the office's links and the 8B's shape?

One 32-core host cannot give six nodes 8 cores each, and its nodes share memory bandwidth, so this needs six machines and a client.
The [previous run](routing-in-the-office.md) had no 0.2.4 to compare with, and two of its machines had much steal time.
