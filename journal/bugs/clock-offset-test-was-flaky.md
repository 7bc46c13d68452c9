# A test of a late clock failed in about one run of ten

**Found by** the last `.ci/run` on 66cc0358. CI then refused that commit for it.

**Symptom.** `test_log_has_the_entries_of_a_released_node_with_a_late_clock` timed out in its set-up: in 9 of 96 runs under load, and 2 of 13 on an idle host. Its first repeats had all passed.

**Cause.** It slept for 1.5 s after it had changed a node's clock offset. With a cache duration of 1, libfaketime needs up to about 2 s to read the offset again. The node then wrote its audit entry with the right clock, so the batch was not due.

**Fix.** `wait_for_clock_offset` waits until the node's `Date` header shows the offset. A test of accounts' end dates had the same sleep, and uses it too. A sleep of 2.5 s also passed 96 of 96 runs, but would depend on the library's version.

**Cost.** None.

**Test.** The test passed 96 of 96 runs, six at once on four CPUs, and `tests/sign_in/test_end_dates.py` 12 of 12.
