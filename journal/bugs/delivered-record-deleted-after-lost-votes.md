# A delivered record was deleted after its votes were lost

**Found by** the second tester of [the deletion of losing records](losing-record-stays.md). No release has it. One of three nodes crashed between keyed records' writes and the votes on their keys. A second node's files from
that moment were put back without `restore`, and the two ran while the third was off. 8 and 9 of 80 delivered records were deleted, also on the third node, which had their decisions.

**Cause.** A record that a majority had not accepted counted as undelivered. Each fault that loses votes needed an exemption of its own, and a snapshot can leave no trace.

**Fix.** Stores no longer reject records. A record is hidden only if its key is decided for another, and a holder deletes it only if every store has also replied, and none knows it as decided.
Any other undecided record is decided, and so becomes its key's response.

The other record's decision alone is not enough: lost votes can give a key two delivered responses.

**Cost.** An attempt whose client never repeats it stays as a listed record, as in 0.2.2. So does one whose retry's response is deleted first.
**Limit.** A delivered record can still be deleted if its key has got a second response and no remaining store knows its own decision. Until a store that knows it returns, it is hidden.

**Tests.** `DeliveredRecordIsKeptAfterASnapshotHasGivenItsKeyASecondResponse`, `DeliveredRecordIsKeptAfterAllItsAcceptorsAreEmptied` and `LosingRecordIsDeletedOnlyOnceEveryStoreReplies` of `KeyDecisionTest`.
The expected failure `test_losing_record_is_not_listed_after_the_response_is_deleted` shows the second cost.
