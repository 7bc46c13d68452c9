# A read gave up when its one prompt holder was lost

**Found by** the independent tester of the final record. With 100 ms of delay to two holders, 7 of 18 downloads got 503 "No storage node sent the rest of response" when the third holder was cut off. Release 0.3.0 had none, because its read of a file waited for a quorum.

**Cause.** A lookup fixes its holders 150 ms after the request, and the transfer failed once those were gone. Resumes, `previous_response_id`, deletions and merges share that lookup, and had the bug in 0.3.0 too.

**Fix.** After a failed transfer, `RecordLookup` asks every node again, up to twice, and waits 2 s for late replies. It does so only if the first lookup lacked a reply, or no known holder is left. If the repeat finds no copy, the result stays 503 and never becomes 404. A backup and a repair already start again.

**Rejected.** Adding late replies to the running transfer would keep its progress. But they would miss the check for conflicting tokens, and a shorter copy cannot complete the transfer.

**Cost.** The transfer starts from its beginning. A read that fails in the end can take up to 14 s longer, and waits in its person's queue again.

**Tests.** `LateHoldersTest` in `copy_transfer_test.cc`. Four of its five tests failed without the fix, and the fifth guards the 503. The finder's script passes.
