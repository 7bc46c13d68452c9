# "Delete all" missed a record of a late handover

**Found by** the tester of the [late handover](later-member-expels-restored-nodes.md).

**How it showed.** Two restored nodes served for 45 s without the third, and were then removed by a survivor. `DELETE /v1/records/without-conversation` returned 200, during or after their handover, and their last record stayed readable.

**Cause.** A marker covers the records with a lower setting version, which follows cluster time after a restore. Members take no time from a removed node, so theirs was behind the record's.

**Fix.** Each change during a pending handover, and its end, raise the setting version to the wall clock, as a restore does.

**Rejected design.** Adopting the record's cluster time would let a stolen machine move it forward.

**Tests.** `DeletionOfAllRecordsCoversOneWithALaterClusterTime` and `DeletionOfAllRecordsAfterTheHandoverCoversOneWithALaterClusterTime`.
