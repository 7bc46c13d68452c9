# Requests about a whole document were answered from passages

**Found by** the classifier's own test set ("Would this hold up in court?") and by the documents' tester ("Keep going from Article 9" after a list).

**Cause.** Every request below a probability of 0.33 was selected. The test set had the style of the examples, which hid the error rate: of 60 new requests in indirect words, 17 were selected, not 1 in 100.

**Fix.** Selection needs [a wide margin or further evidence](../docs/internals/passage-ranking.md#classifying-a-request). No example was added. All requests below are model-written and model-labelled, and each was asked about three contracts.

| Attempt | Set, written before it was run | Selected before | After |
|---|---|---|---|
| The margins, and the subject in the document | 55 requests used for tuning | 15% | 1% |
| The same | 55 others | 16% | 7% |
| With words for judgements and enumerations, taken from those misses | 60 further ones, `indirect_requests.txt` | 28% | 4% |

After the last run, "can" was taken out of the rule for the document as a subject, because "Can the agreement be assigned?" was read whole. That changed no result of the whole-document requests.
A margin alone would be too costly: 29 of 100 questions about clauses lie between 0.01 and 0.33.

**Still open.** "What needs the other side's approval?" has the form of a question about one clause.

**Cost.** Questions that are still selected: 699 of 730 on 55 CUAD contracts (formerly 726), all 57 of the samples, 96% of general ones (100%), and 75% of questions on clauses that the contract often lacks (95%).
Paraphrases lose most: 36 of 48 (46). The others are read whole, with sources and repeated passages.

**Tests.** `test_prompt_that_may_not_be_selected_is_never_cut` and `SelectorTest.RequestThatContinuesAListReadsTheWholeDocument`.
