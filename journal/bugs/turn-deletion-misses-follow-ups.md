# A turn's deletion missed follow-ups, and called itself complete

**Found by** the conversations tester, with `file_search` beside a function. The case of a follow-up without a token was a known limit.

**Cause.** The links to earlier turns were hashed after the excerpts had been inserted into a message. A follow-up has no record, so no list has it, before its first token.

**Fix.** The links are computed from the client's messages. A request whose previous response is deleted before it has a record fails with 404, and the deletion lists the later turns once more after it is confirmed.

**Cost.** One more list for each deletion.

**Limits.** Nothing links a request to a turn if its client sends the earlier messages itself and changes them. Such a request is also missed before its first token. A record with `store: false` is not listed, and is erased within 22 s of its end.

**Tests.** `test_turn_with_a_function_result_and_file_search_is_found` and `test_follow_up_without_a_token_gets_no_record_after_the_deletion` in `tests/records/test_later_turns.py`.
