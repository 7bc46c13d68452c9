# A conversation ID was not percent-decoded

**Found by** the page's tester. The deletion of the conversation "Smith lease" was confirmed, but deleted only the conversation "Smith%20lease". An ID of over 256 bytes had no route.

**Cause.** The route used the path segment as it was, like the routes whose IDs the cluster generates.

**Fix.** It decodes the segment, and accepts any length that a metadata value can have.

**Test.** `test_deletion_decodes_the_conversation_id` in `tests/web/test_web_page_history.py`.
