# Expanding a request with a draft model

## Problem

"Their project manager applied for a job with us" shares no word with a non-solicitation clause, and the encoder reads no other language than English.
A language model can name the clause. The 8B needs 0.8 s for that, which the deadline does not allow.

## Options

granite-3.1-1b-a400m-instruct writes up to three headings after a cached prefix of examples. Each is ranked as a question, and the results are mixed with the request's own.
The figures are the requests that keep all evidence at 12%, with pooling, on the tuning set of [ranking whole clauses](ranking-whole-clauses.md).

| Variant | English | Other languages |
|---|---|---|
| No expansion | 59.4 | 18 |
| 8-bit weights (1.45 GB), 9 examples, equal mixture | 65.2 | 62 |
| 4-bit weights (0.89 GB) | 64.3 | 66 |
| Later headings count less, and a geometric mean rewards agreement | 66.3 | 66 |
| 21 examples | 67.2 | 60 |
| **24 examples, and "English headings?" after each request** | 66.2 | 60 |
| Each heading worded as a question; or also appended to the request | 65.6; 66.1 | 60; 60 |

I expected more examples to help, since a cached prefix is free. They did not. The closing question stays for another reason: without it, the model
translated or answered in the request's language for "Formuliere die Haftungsklausel neu", and such a request was read whole.

Of 38 other non-English requests, I judged 10 expansions wrong or too general, among them the Turkish, Swedish, Hebrew and Arabic ones. Two of the 10 name their section. The others would get the wrong passages, and
only the [note](telling-the-model-of-excerpts.md) protects their answers. A threshold on the headings' probability was not tried.

On 8 threads of a busy host with AVX-512 VNNI, an expansion takes a median of 50 ms for short requests and 90 ms for the tuning set. It starts after the routing probe,
so that a whole-document request does not pay for it, and runs beside the rest of the embedding. Follow-ups and sources read it from a cache. Only the last four turns are expanded anew,
because a long conversation on a new gateway would otherwise wait seconds; the price is one missed context cache.

## Memory

The budget was fixed at a node's start, but the cluster's table, which names the model, is known only later.

| Option | Result |
|---|---|
| Outside the budget, like the encoder | A 16 GB machine with the 8B is already at its limit of 85% |
| Reserved at the start, by the built-in table | Ignores a cluster's own table, and wastes the memory where the download fails |
| **Taken from the budget once the files are found and the reservations leave room** | Peers learn the new budget from the next heartbeat. The model may take a third at most |

On a 16 GB machine that is a fifth of the budget, so fewer whole contracts fit: `max_model_len` of two such nodes is 26,688 tokens with it. That cost decided for 4 bits.
