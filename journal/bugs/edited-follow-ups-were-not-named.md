# A turn's deletion missed edited and unstored follow-ups, and called itself complete

**Found by** the conversations tester, and left open by [the first fix](turn-deletion-misses-follow-ups.md).

**Cause.** A follow-up named a turn by one hash of all messages up to its answer, so any edit or a dropped message hid the link. Stores listed no record with `store: false`.

**Fix.** The search also lists records with `store: false`. A follow-up stores a hash of each question and answer that its client sent, and the search looks under each message of the turn's conversation, which finds a client that drops the oldest. Such a match is in `uncertain_ids`, and makes `is_complete` false.

**Rejected.** Deleting those too: another conversation that starts with the same question, and whose first turn has expired, has the same messages as an edited follow-up. Reading each candidate instead of storing hashes: a program with one fixed first message would wait 2 s for each deletion.

**Cost.** 38 more bytes for each earlier turn, and one list for each earlier message of a deleted turn. They run 6 at a time. The tester of this fix found that one at a time exceeded the 2 s for a turn after 20 others on Wi-Fi, and that 64 at a time in 16 deletions stalled a node for 2 s.

**Limits.** A follow-up is missed if 0.3.0 stored it with edits, or if its first message is none of the conversation's, such as a summary. So is one that sends the messages itself and has no token yet: only a lasting marker of the turn's text could refuse it, and that would also refuse a later request with the same text.

**Tests.** `test_follow_ups_with_edited_or_dropped_messages_are_named_as_uncertain` and `test_follow_up_that_is_kept_only_for_its_repeat_is_found`.
