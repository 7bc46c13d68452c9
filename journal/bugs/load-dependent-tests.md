# Two tests assumed an order or a placement that load changes

**Found by** a full run on a machine with a load average above 100.

**Cause.** `test_waiting_flex_request_holds_its_file_once` expected the last of 17 uploads to be the refused one. Its failure shows that the last was admitted; the likely cause is that an earlier one was still being read.
`test_thousands_of_cached_spans_stall_no_event_loop` expected a fixed number of answers to fill one node's cache, but the scheduler gives less work to a node that it measures as slower.

**Fix.** The first accepts the refusal of any one upload. The second sends answers until that cache is full.
