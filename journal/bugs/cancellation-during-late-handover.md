# A cancellation during a late handover truncated a response

**Found by** the tester of the [late handover](later-member-expels-restored-nodes.md).

**How it showed.** A member was killed during a stream, which two restored nodes finished. A survivor then removed those. Until their handover, a read gave only the member's first tokens, and a cancellation made that length final.

**Cause.** A pending handover kept a lookup from concluding that a record does not exist, but not from concluding that its longest copy is complete.

**Fix.** The members' replies are no quorum for an unfinished record that was created before the node knew of the handover. A resume still works, and generates the same tokens again.

**Cost.** While a handover is pending, such a record gives 503 to reads and cancellations. A node that restarts counts from its start.

**Test.** `ShortCopyIsNeitherReadNorCancelledUntilTheHandoverEnds`.
