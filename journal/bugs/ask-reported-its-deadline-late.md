# `ask` by sections reported a missed deadline 15 s late

**Found by** a tester of fixes: `ask --deadline-ms 3000` took 18 s beside a paused node. With one of two nodes paused, I measured 7.6 to 36 s.

**Cause.** The run stopped at the deadline. But the command printed the failure only after its review's deletion, which waits up to 15 s for a majority. The review's creation had that timeout too, whatever the deadline was.

**Fix.** The failure is printed before the deletion. The creation's timeout is the remaining time, and at least 3 s, because an abandoned creation could take effect after the deletion.

**Cost.** None. The command still exits only after the deletion, because a shorter wait would leave the documents' text in the cluster.

**What the tester of this fix found.** I had also limited the creation by `--retry-timeout-s`, so with 0 an upload of over 3 s failed without any deadline. Only the deadline limits it now.

**Tests.** `test_ask_by_sections_reports_its_deadline_before_it_waits_for_a_paused_node` and `test_ask_without_retries_waits_for_the_creation_of_its_review`.
