# The audit log omitted reads, and named the wrong matter or no file

**Found by** the access tester. Copies, reviews by sections, cancellations and follow-ups had no entry. Entries took their matter from the header, lost names under load or after a deletion, and were lost if a node crashed during a long stream.

**Cause.** Entries were derived from the route and from context tags when the handler ended, and a thread looked the names up later.

**Fix.** Each read is noted with its names [when the file or record is opened](../request-access.md), and queued before the reply's next byte. An inherited tag is no read. A deletion from several matters has an entry for each.

**Tests.** `tests/library/test_audited_reads.py`.

**Missed at first.** A tester of this fix closed questions between the record's creation and the first token: about 22 of 119 files were then readable in a record, without an entry. An answer now queues its reads whenever it ends early, unless the cluster has certainly refused it. So a question that was closed or got 503 `unavailable` can have an entry and no record. Test: `test_question_that_is_closed_before_its_first_token_is_logged`.
