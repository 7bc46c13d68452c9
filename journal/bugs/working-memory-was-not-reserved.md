# Replies, exports, comparisons and tables took a node past its memory bound

**Found by** the stress tester. With a bound of about 590 MiB, a node reached 1,030 MiB for two Word exports, 1,050 for four running tables, 1,490 for slow readers of a review's document,
and 3,060 for six reads of a text with a million pages. A review also grew without a limit through its documents' `warnings`.

**Cause.** Only request bodies, downloads, log probabilities and schemas were reserved. Whatever a handler derived from them was not.

**Fix.** Each is reserved in the process's `RequestMemory`, at the one place that all its callers pass:

| Memory | Reserved by | Amount |
|---|---|---|
| Any reply over 128 KiB to a user's route | The router, until it is sent | Its size. A request that can have had an effect is counted, and never refused |
| A review's definition | `ReviewStore::ReadDefinition`, before the read | Five times its file, and its size once during a run |
| A run's open steps | The run, once | Four times its longest text for each step. It opens only as many as it has cells, and as fit 32 MiB and the free memory |
| A Word file | `FormatDocx` | A bound from its paragraphs, runs, lines and empty cells |
| A comparison; a check | Their routes | 112; 184 bytes for each byte of text |

A file's ranges are no longer kept as JSON values. Readers skip the stored ones, and the one route that returns them finds them in the text. They are still stored, up to 20,000, for nodes of 0.3.0.

The factors are the highest of 14 kinds of text of 500 kB, by the commands' peak resident memory. For `compare`, real contracts took 40 to 61 bytes a byte, and words of one letter 101.
For `check` they took 66 and 180. The redline of 200,000 headings took another 282 MB, against a bound of 307.

**Rejected.**

- A permit for each step, as the tester proposed. Rows that hold their text while they wait for steps can hold all memory, and a step's own request needs memory for its body and schema. So a run reserves once, and leaves 48 MiB.
- Waiting for a reply's permit. The reply exists by then, so the wait itself would exceed the bound.
- A limit on a file's pages. The manual promises 2 MiB of text.

**Errors of the first version.** It always reserved as many steps as fit 32 MiB. In the full test run, the fourth of four large tables got 503, and the tester of this fix saw 8 to 12 of 16 tables of one cell refused.
Opening fewer steps left that 503 in 3 of 8 repeats. By the code, another run's step then held the 96 MiB of a schema's compilation, so a run now waits up to 30 s for its memory.
A wait for the steps' memory alone still failed once in 22 runs, so it covers the read of the definition too.

**Cost.** A comparison of two texts of 2 MiB reserves 450 MiB, more than twice what real ones use, so a node with a budget under about 700 MB refuses it as busy. A table with a document of over 150 kB has fewer than 56 open steps.
A text of very many pages that 0.3.0 stored still has its ranges, up to 45 MB, which a read fetches without a reservation.

**Tests.** `tests/api/test_working_memory.py`. Nine of its tests failed before the fix. The others show that the largest inputs and 16 tables still succeed.
