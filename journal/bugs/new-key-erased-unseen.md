# A new key was erased before it was seen

**Found by** the page's tester. A key change takes seconds just after a node is lost. An admin who opened the Dashboard meanwhile found no key on returning.

**Cause.** Opening the view cleared its notices.

**Fix.** Notices that arrive while the view is hidden stay when it is next opened.

**Test.** `test_page_keeps_a_key_that_arrives_in_another_view` in `tests/api/test_key_rotation.py`.
