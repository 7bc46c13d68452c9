# Concurrent uploads exceeded the memory bound

**Found by** the tester of the flex quotas. 122 clients with files of up to 3 MB took a node 441 MB above its start, where 256 MB are allowed beside a full cache.
A flex request could also get 429 after its conversion.

**Cause.** The quotas allowed 256 MiB of bodies and 128 MiB of flex bodies, and counted neither their parsed form nor bodies of up to 128 KiB. A request gave up its permit before it waited 2 s for the next one, also after
each conversion. Each of 12 threads could render and tokenise a text of 4 MiB, which takes 15 to 30 times its size.

**Fix.** Two quotas of 104 and 24 MiB count all bodies above 8 KiB and the text of their files. A request keeps its permit until it has the next, and a flex request waits for the memory of its text.
Parsed JSON lasts for one job of a worker thread, and the body is freed once it is read into messages. Texts above 256 KiB are parsed one at a time, and tokenised one at a time.
The last part of each quota is for people who hold nothing, so that a burst does not exclude them.

A lock around the encoding alone was not enough: the waiting threads held their rendered prompts, at 3 bytes a character, and the node still grew by 373 MiB.

The tokenizer also passes its pieces on in batches, because a list of all took 64 MB for a text of digits.

| 72 concurrent requests of six people, with Granite 4.0 350M | Growth before | After |
|---|---|---|
| 3.9 MB of a contract | 475 MiB | 184 MiB |
| A text file of 1.9 MB | 405 MiB | 159 MiB |
| 4.1 million letters without a space | 828 MiB | 132 to 259 MiB in three runs |

The quotas of embeddings, schemas and log probabilities later came under [the same bound](../one-memory-bound.md).

**Cost.** Bursts are refused sooner: 31 of the 72 contracts were tokenised (before, all), and 13 of the files (53). Waiting flex files have 72 MiB instead of 128, and a full queue refuses at once.
A flex request is parsed twice, and one with files three times.

**Tests.** `tests/api/test_request_memory.py`.

**Measured again** by the second tester of the citation fixes. With 16 choices of 4,096 tokens and 20 alternatives, the gateway grew by 351 MiB during the generation and peaked at 436 MiB (431 with 0.2.2). Without alternatives, it grew by about 50 MiB during the generation.
So a reply that is sent in parts would not suffice: the job's supervisor, the record's session and the queues of waiting choices each keep tokens as messages. Lowering the limit would shorten answers that 0.2.2 gives.

## One reply with many log probabilities

**Fix.** The supervisor, the record's writer and the queues of waiting choices keep tokens serialized, at a sixth of the size. An array of over 8,192 values is formatted while it is sent, in parts of 64 KiB.
With 16 choices of 4,096 tokens and 20 alternatives, the gateway takes 146 MiB beside the budget, against 372 MiB with 0.2.3. Five replies of the three APIs had the bytes of 0.2.3's, except for IDs and times.

**Cost.** Such a reply has no `Content-Length`. Each token is serialized and parsed a few more times.

**Tests.** `tests/api/test_reply_memory.py`.
