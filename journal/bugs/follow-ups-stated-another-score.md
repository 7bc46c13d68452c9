# Follow-ups, translated requests and requests with a schema stated another request's score

**Found by** the fixer of [the other conditions](selection-score-was-not-measured.md). A follow-up gets half as many passages, a translated request another query, and a schema no note about excerpts. Each stated the score of first questions in English, and met the floor by it.

**Cause.** A step was scored only on first questions.

**Fix.** `calibrate` and a cluster's own calibration [score each of the three](../selection-score-conditions.md#follow-ups-translations-and-schemas). A request needs that score to reach the floor, and states the lower of it and the step's.

**Cost.** These are read whole, or refused: a request with two of the conditions; one with a condition that is also drafting, a letter or a scenario, which is one of the office mix's 81 eligible requests; a translated request with the 350M or the 1B model;
and all three with a table that 0.3.0's `calibrate` wrote, until it is scored again. A cluster that measured its own table repeats the last round after the upgrade, from its stored results; my first version left such a table without the scores for good. Scoring a step takes about twice as long, and a table has the new field `conditions`.

**Tests.** `test_request_is_not_selected_without_a_score_for_its_conditions`, `test_selection_steps_are_scored_on_follow_ups_and_schemas`, `test_upgrade_adds_the_scores_of_conditions` and `TranslatedRequestNeedsItsOwnScore`.

**Still open.** The probe's errors. A step's score includes lists and summaries from passages, but the 8B keeps only about 80% of those. No threshold excludes every error, and [a stricter one](../selection-score-conditions.md#a-stricter-threshold) was tried.
