# The page lost notices, and discarded a question

**Found by** the clients' tester. A stopped answer looked complete once its record had expired. An early export lacked warnings and sources. Leaving before the first token
discarded the question and its file.

**Cause.** Endings were read only from each turn's own record, the export copied the page as it was, and a record exists only from the first token.

**Fix.** Each record's metadata has the ending and read share of every earlier turn. A turn of an earlier release whose record is gone says that it may be incomplete.
The export waits for the checks. The page asks before it discards a question or file that no record has.

**Cost.** Up to 50 bytes of metadata for each earlier turn.

**Tests.** `test_ending_outlasts_*`, `test_export_waits_*` and `test_leaving_*` in `tests/web/test_web_page_history.py`.
