# An answer stated a selection score that was not measured for it

**Found by** a reader of the journal. The same `selection_score` was stated for a document of 100,000 tokens, while the draft model was unloaded, with another encoder,
for a request that only the draft model's headings had searched, and for a step that was scored with the ranking of release 0.2.0.
While measuring the probe, I also found that it selected 40 of 299 requests that join a whole-document task with a question about a clause.

**Cause.** A step did not store what it was scored with, and a kind of request without a score passed the floor. The probe read a request only as a whole.

**Fix.** A step [stores its conditions](../selection-score-conditions.md), and a request uses it only if they hold. The 8B model has a new step without its draft model, and has lost `passages-25`.
Each sentence of a request is also classified alone. A failed expansion is no longer cached as an empty one.

**Cost.** [Fewer requests are selected](../selection-score-conditions.md#cost). A document beyond both the scored length and the context limit is refused, and the page and `ask` read it by sections.

**Tests.** In `test_passages.py`, `test_documents_longer_than_the_scored_ones_are_not_selected` and `test_step_of_another_ranking_or_encoder_is_not_used`. In C++,
`ScoreAppliesOnlyToTheScoredLengthAndRanking`, `SentenceAboutTheWholeDocumentPreventsSelection`, `StepWithoutARankingFieldGetsThatOfItsRelease` and `RepeatsAFailedExpansion`.

**Changed tests.** Two of `test_draft_model.py` asserted the bug: selection without the draft model, and by headings alone. They now assert the refusal, and that a node with the draft model selects or finds the clause.
`test_routing.py` forces selection with 35,000 tokens, so its table now covers that length; its assertions are unchanged.

**Still open.** The probe selects about one single whole-document request in 300 with the 8B, and one in 100 with the 350M: `test_known_routing.py`.

**Failed runs.** Nine processes with a private copy of the 8B model's weights exhausted the host's memory, which ended a measurement of review cells after one row.
Eight tests failed in the first run: by the stricter threshold that was then dropped, and for the reasons under "Changed tests".

**What the tester of this fix found.**

| Failure | Fix | Test |
|---|---|---|
| A gateway of 0.3.0 offered a step that an upgraded scheduler no longer permits, which turned every `deadline_unreachable` into `busy` | That step's refusal counts only if no offered step is permitted | `tests/operations/test_upgrade_with_outdated_steps.py`, which needs the released binary |
| A document that no step covers was embedded for 15 s, and refused as `busy` three times, before its 400 | A prompt that exceeds the context limit by more than any step covers is not analysed | `test_document_that_no_step_covers_is_rejected_without_embeddings` |
