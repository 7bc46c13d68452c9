# A deleted conversation returned

**Found by** the clients' tester. With three of six machines off, or while another tab's follow-up was being read, the page confirmed a deletion, and the conversation
came back with its document.

**Cause.** The page deleted the records that it could list.

**Fix.** `DELETE /v1/records/conversations/ID` adds one deletion marker for the person and the value of `metadata.conversation`. Each store keeps a hash of that value
in a record's summary, also for migrated records. Lists and lookups skip such records, and a store that has or receives one adds the record's own marker and context erasure.
The reply to the write carries that marker, so a follow-up fails before its first token. Checking `previous_response_id` again after the prefill was rejected: it covers
neither an edited first question nor absent machines.

**Cost.** One marker for each deleted conversation, and one index entry in memory for each of its records. A late follow-up completes its prefill, and is written and then erased.

**Tests.** `src/cluster/replication/conversation_deletion_test.cc`, and `test_deletion_*` in `tests/web/test_web_page_history.py`.
