# A stream resumed after its conversation was deleted

**Found by** the history tester. In 8 of 20 tries, a lend-only gateway resumed an open response for tens of milliseconds after the deletion was confirmed.

**Cause.** An open record checked its own marker and its person's, and learned of the conversation's only from a replica.

**Fix.** It checks that marker too, once a replica has the record. Before that, the write must go on, because the replica derives the context's erasure from it.

**Cost.** The gateway parses a new record's metadata once.

**Test.** `test_gateway_without_a_copy_resumes_no_stream_of_a_deleted_conversation` fails on 0.2.1. The confirmation of each request by a majority usually brings the replicas' marker too, so it passes with either fix.
