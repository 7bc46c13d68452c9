# A response of a replaced model stayed in progress

**Found by** checking the known issue of a resume after `set-model`. The resume ended with a clear error after the stored tokens, but the response's status was `in_progress` for ever, so a program that polls it never ended.

**Cause.** Only another numerics version counted as a failure.

**Fix.** So do another XGrammar version and another model. The model counts only once every reachable node has changed, because until then one of them can finish the response. The failure [is stored](failed-status-retracted.md).

**Not fixed.** The response still cannot continue. Letting answers finish first would not cover one without a reader, which generates nothing until it is resumed.

**Tests.** `test_unfinished_response_of_a_replaced_model_fails_and_stays_readable` and `AnswerTest.ResponseOfAnotherGrammarLibraryCannotContinue`.
