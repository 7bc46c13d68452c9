# With two of six nodes off, a reissued key could not delete, and the page could not open a conversation

**Found by** the core and client testers. Both got 503 for an unfinished response.

**Cause.** The check of a key's rotation and the list of input items read the whole record. An unfinished one needs replies from all but one storage node, to have every committed token.

**Fix.** Both read only the header, which never changes, from any one copy.

**Tests.** `tests/records/test_header_reads.py`.
