# The page's "Delete all" missed a program's conversation on absent machines

**Found by** the page's tester. A program's record with `metadata.conversation` returned with its holders after "Delete all".

**Cause.** The page lists a record as a program's unless it has both a conversation and `metadata.turn_index`. Its marker covered only records without a conversation, and a store did not know the second field.

**Fix.** A summary says whether its record has a turn index. `DELETE /v1/records/from-programs` writes a second marker, for earlier records with a conversation and without one.
Widening `without-conversation` was rejected, because programs rely on it to keep their conversations.

**Cost.** At each start, a node reads the listed metadata of those records of earlier releases that have a conversation.

**Tests.** `ProgramConversationsOnAbsentNodesAreErasedOnlyOnRequest`, `SummaryOfAnEarlierReleaseGetsItsTurnIndexFlag` and `test_deletion_of_all_program_records_covers_absent_conversations`.
