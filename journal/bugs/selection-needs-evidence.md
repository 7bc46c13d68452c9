# Requests about a whole document were answered from passages

**Found by** the classifier's own test set ("Would this hold up in court?") and by the documents' tester ("Keep going from Article 9" after a list).

**Cause.** Every request below a probability of 0.33 was selected. The test set had the style of the examples, which hid the error rate: of 60 new requests in indirect words, 17 were selected, not 1 in 100.

**Fix.** Selection needs a wide margin or further evidence. No example was added. All requests below are model-written and model-labelled, and each was asked about three contracts.

| Attempt | Set, written before it was run | Selected before | After |
|---|---|---|---|
| The margins, and the subject in the document | 55 requests used for tuning | 15% | 1% |
| The same | 55 others | 16% | 7% |
| With words for judgements and enumerations, taken from those misses | 60 further ones, `indirect_requests.txt` | 28% | 4% |

After the last run, "can" was taken out of the rule for the document as a subject, because "Can the agreement be assigned?" was read whole. That changed no result of the whole-document requests.
A margin alone would be too costly: 29 of 100 questions about clauses lie between 0.01 and 0.33.

Those sets had few plain questions. Of 50 new ones whose answers lie all over a contract (`open_questions_tuning.txt`), 33% were selected. Their grammar differs from a lookup's: "What is the fee?" presupposes one answer,
but a bare "what", a plural noun or "when can" asks for every answer. Such a question is now read whole, whatever its words. That left 11% of this set. A second set of 40 (`open_questions.txt`), written after the rule
and not used to change it, fell from 49% to 17%, and `indirect_requests.txt` from 4% to 1%. One model wrote the rule and the sets.

**Still open.** "When is silence treated as consent?" has the grammar of "When is the rent due?".

**Cost.** Questions that are still selected: 698 of 730 on 55 CUAD contracts (formerly 726), 55 of the samples' 57, 96% of general ones (100%), and 74% of questions on clauses that the contract often lacks (95%).
Paraphrases lost most to the margins: 36 of 48 (46). The rule for open questions costs 6 of 90 clause questions in `open_questions.txt`. The others are read whole, with sources and repeated passages.

**Tests.** `test_prompt_that_may_not_be_selected_is_never_cut` and `SelectorTest.RequestThatContinuesAListReadsTheWholeDocument`.

[The routing probe](../request-routing.md) has since replaced these rules.
