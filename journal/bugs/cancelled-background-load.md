# Cancelled background responses loaded the event loop

**Found by** the history tester. With 1,000 cancelled background responses, an idle node's event loop used 17% of a CPU, and with 3,000 it used 39%.

**Cause.** Each tick unpacks the summary of every background response without a last token, to see whether it has stalled. A cancelled one never gets that token, so it stayed until it expired.

**Fix.** A response with a cancellation marker leaves that set at the next tick, also after a restart. `unfinished_background_count` in the storage status shows the set's size.

**Cost.** None.

**Test.** `LoadIsolationTest.CancelledBackgroundResponseIsNoLongerMonitored`.
