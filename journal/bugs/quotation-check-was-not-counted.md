# The quotation check of an answer by sections used memory outside the budget

**Found by** a reading of that check. It indexes each whole document, on as many threads as runs end at once.

| Text of 2 MiB | Peak resident bytes per byte, with the test program's own |
|---|---|
| Prose; with a change and a comment in each sentence | 97; 134 |
| Words of one letter; with tracked changes | 172; 247 |
| Only amounts | 204 |

**Fix.** The check counts 136 bytes per byte in `RequestMemory`, and documents of over 256 KiB are checked one at a time.

**Limit.** The memory is counted and never refused, because a small node could otherwise never finish such an answer. So one check can still exceed a budget that running requests have filled, by up to 270 MB for prose and 500 MB for the worst text.

**Test.** `SectionsTest.QuotationCheckOfALargeDocumentCountsInTheMemoryBudget`.

**Cost.** The checks of large documents run one at a time.
