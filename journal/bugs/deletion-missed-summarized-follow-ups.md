# A turn's deletion missed follow-ups that start with a summary, and edited ones of 0.3.0

**Found by** the developer of [the previous fix](edited-follow-ups-were-not-named.md), who listed both as limits. The reply said `is_complete: true`.

**Cause.** Stores index a follow-up only by its first message, and 0.3.0 stored no hashes of single messages.

**Fix.** The deletion also lists the owner's latest 500 records, as far back as the turn, and names those with both its question and its answer as uncertain. It reads up to 100 candidates of 0.3.0 and hashes their messages; with more, it is not complete.

**Rejected.** Listing all later records: a program that deletes its oldest records would do quadratic work. An index by the first answer: it loses the follow-ups that have edited that answer. An index entry for each message: stores keep their index in memory.

**Cost.** One or two more lists for each deletion, and up to 100 reads of records that 0.3.0 stored.

**No fix is possible** for the other two cases.

| Case | Why |
|---|---|
| An edited follow-up is only named | Another conversation that starts with the same question has the same bytes, and deleting it would lose data |
| A follow-up with the client's own messages and no token yet | It ends after the deletion, as would an equal request that is sent a moment later, which has to be answered. Refusing it needs a stored hash of the deleted text |

**Tests.** `test_follow_up_that_starts_with_a_summary_is_named_as_uncertain` and `test_edited_follow_up_of_release_0_3_0_is_named_as_uncertain`.
