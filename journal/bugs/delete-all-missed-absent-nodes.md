# The page's "Delete all" missed records on absent machines

**Found by** the page's tester. Answers to programs that only absent machines stored returned with those machines. A record with an empty `metadata.conversation` could not be deleted as a conversation either.

**Cause.** The page deleted the records that it could list, one by one. An empty ID hashes to 0, which means no conversation, and no path can name it.

**Fix.** `DELETE /v1/records/without-conversation` writes a conversation marker for the hash 0. It covers the person's stored records that were created before it, on both the wall clock and cluster time;
see [its faults with a wrong clock](delete-all-with-wrong-clock.md). An empty last path segment was rejected for this, because a script with an unset variable would delete everything.

A program's record that names a conversation needed [a second marker](delete-all-missed-program-conversations.md).

**Tests.** `test_deletion_of_all_program_records_covers_absent_nodes` and `EmptyIdErasesOnlyEarlierRecordsWithoutAConversation`.
