# One memory bound for requests, embeddings and the draft model

## Problem

A node may use 256 MB beside its budget. Bodies (128 MiB), log probabilities (150 MiB, and as much for reads), schemas (48 MiB, and two compilations of 96) and
embeddings (128 MiB) each had a quota there. The draft model took 913 MiB from the budget for good, which is one whole contract on each node.

## Options

| Option | Result |
|---|---|
| One quota of 128 MiB | The documented 1,400,000 log probabilities alone exceed it |
| Subtract every quota from the budget | 0.7 GB of 4.1, for peaks that almost never coincide |
| Requests share 128 MiB, and reserve the excess in the ledger (chosen) | No limit is lower. A burst evicts cached spans, and is refused as busy only if sessions have reserved the budget |

HTTP threads reserve from one counter. Each tick passes its excess to the ledger, and returns the budget that no reservation or takeover needs as its limit.
So an eviction follows its reservation by up to 20 ms. Small bodies, small schemas and compilations are counted but never refused, so a full node still serves as a gateway.

Embeddings and the draft model are *optional*: they displace caches, spare copies and decoded contexts, but admission ignores them, and their holders free them
when reservations need the memory. The draft model goes first. It returns after at least 10 s, once a sixth of the budget would stay free.

## Cost

Passages are chosen without the draft model's expansion while it is unloaded. The sizes of a log probability and of a compilation are upper estimates, not counts.
