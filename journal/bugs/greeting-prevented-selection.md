# A greeting or a signature prevented passage selection

**Found by** the tester of [the rule for sentences](../selection-score-conditions.md#a-stricter-threshold).

**Cause.** That rule classifies each sentence alone. The request probe knows only "passages" and "whole", and "Best regards" is not about passages.

**Fix.** A sentence prevents selection only if the line probe, which was fitted on greetings and remarks, takes it for a request. "See attached." is a training example of a whole-document request for both probes, so a pattern exempts such a pointer when other sentences accompany it.

Requests that pass both rules, from the real probes' decisions on bare requests. The 81 are the office mix's requests about passages, each also with one of 14 openings and one of 12 closings. The 299 join a whole-document request with a random one about passages. All are model-written and model-labelled.

| Rule | 8B: of 81 bare; opened; closed | 8B: wrongly, of 299 | 350M: of 81 | 350M: wrongly |
|---|---|---|---|---|
| No sentences, as in 0.3.0 | 74; 64; 61 | 42 | 57; 44; 32 | 13 |
| Every sentence | 69; 47; 40 | 7 | 52; 31; 13 | 4 |
| Unless the line probe is sure of a statement | 69; 54; 41 | 7 | 53; 35; 14 | 4 |
| Only requests | 69; 54; 53 | 7 | 53; 38; 30 | 4 |
| **Only requests, without pointers** | 69; 57; 55 | 7 | 53; 38; 30 | 4 |

I expected the third rule to suffice, but the line probe takes a name or a department for a line of the document. The rule was chosen on these same requests.

**Limit.** The remaining loss against the bare request is mostly that of the probe on the whole request, which 0.3.0 has too.

**Cost.** A pass of the line probe for a sentence that would have prevented selection.

**Tests.** `RequestRankingTest.SentenceThatRequestsNothingPermitsSelection` and `test_sentence_that_requests_nothing_does_not_prevent_selection`.
