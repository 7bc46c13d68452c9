# A stale tab cached a deleted document

**Found by** the page's tester. One keystroke in a tab that still showed a deleted conversation put its document back into the cache.

**Cause.** The page prefills a reopened conversation's documents at the first keystroke, and a prefill names no conversation.

**Fix.** The page first reads the last record, and reports that the conversation is gone. A deletion between that read and the prefill is still missed.

**Cost.** One read before that prefill.

**Test.** `test_stale_tab_does_not_cache_a_deleted_document` in `tests/web/test_web_page_history.py`.
