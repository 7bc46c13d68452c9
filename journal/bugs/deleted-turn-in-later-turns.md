# A deleted turn stayed in later turns, and the reply did not say so

**Cause.** A later turn's prompt contains the earlier ones, and its ID and replay depend on that prompt, so it cannot be edited. Nothing linked a turn to its successors.

| Link | Result |
|---|---|
| Follow `previous_response_id` | Misses chat completions, and stops at a deleted turn |
| Compare prompt tokens | Reads every newer record, and templates print an earlier answer differently |
| Equal question | Deletes other conversations that began with "Hi" |
| Each record lists a hash of each earlier turn: of its ID if that supplied it, and otherwise of the messages up to its answer | Chosen |

**Fix.** Stores index follow-ups by a hash of their first message, so a deletion lists only those. Its reply names them, and `later_turns=delete` deletes them first. Deleting them by default was rejected: nobody asked for that.
Schema 5 indexes earlier releases' follow-ups by their first message's size, since a store has no tokenizer. The deletion of such a record reads those and compares their text.

**Cost.** 19 bytes for each earlier turn. A deletion first reads its record and one list, for at most 2 s.
On three nodes of one busy host it took 12 to 17 ms instead of 11 to 15 ms (short records, medians of 30, three alternating runs).

**Limits.** A client that edits or drops earlier messages hides the link. A follow-up that has no token yet, or has `store: false`, is not listed.

**Tests.** `tests/records/test_later_turns.py` and `FollowUpOfSchema4GetsItsFirstMessageHash`.
