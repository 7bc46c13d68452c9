# A stalled backup continued under another backup's hold

**Found by** the operator's tester. A backup that hung for 15 minutes must fail, because checklists that were edited meanwhile have lost their earlier versions. If a second backup had started since, it succeeded without them.

**Cause.** A page checked only that some hold was current.

**Fix.** The hold states since when it has been uninterrupted, and the command sends the time of its first page.

**Rejected.** A limit on the time between two pages in the command: its retries during a long outage renew the hold without getting a page.

**Test.** `test_backup_fails_if_the_hold_started_long_after_its_first_page`, which changes that parameter instead of waiting.

**Cost.** The route of backup pages has the new optional parameter `first_page_time_ms`.
