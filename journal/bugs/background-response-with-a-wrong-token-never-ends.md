# A background response with a wrong token never ends, and is recomputed for ever (open)

**Found by** the load tester. The owner had a memory error for 20 tokens and restarted. The response stayed `in_progress`, with 185 failed recomputations in a minute.

**Cause.** The failure ends only the gateway's stream. The record's holders take it for an abandoned response, and resume it.

**Failed attempt.** The gateway marked the record as failed, with the marker of a replaced model, once it had given up and two nodes had reported another logits hash. That passed the finder's script, a new scenario and 1,000 seeds of the simulator. But a tester made it fail a correct response for good, in 3 of 3 runs, with one faulty node of three: after a power loss, that node's slice of the prefill gave the healthy owner a wrong context, so both reported a mismatch. Without the change, that response completes once the faulty node restarts. So it was dropped.

**Wrong guess.** That mismatches on two owners are independent. They share spans.

**Next attempt.** Count a mismatch only if its job used no span of another node that has one, and require two such jobs.

**Test.** `test_background_response_with_a_wrong_token_fails`, an expected failure.
