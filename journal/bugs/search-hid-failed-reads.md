# A search during an outage found nothing

**Found by** the clients' tester. A conversation whose read failed was skipped, and the search ended with "0 found".

**Cause.** The error was ignored.

**Fix.** The status counts failed reads, and they are repeated every 2 s while a search is open. A count from an incomplete list says so.

**Test.** `test_search_repeats_a_failed_read` in `tests/web/test_web_page_history.py`.
