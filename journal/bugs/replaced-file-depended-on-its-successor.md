# A replaced file was hidden only by its successor

**Found by** the storage tester and the operator tester.

| How it showed | Cause |
|---|---|
| `DELETE ?replaced_by=` got 200, and the file stayed | A simultaneous deletion of the successor erased the only manifest with the link |
| A replaced file returned, or a new attachment was hidden (both by reading) | A table had only the latest blob of each ID, so a second blob hid the first one's links, or an obsolete one hid a current one |
| After a revert through a node of 0.3.0 during a backup's hold, the matter was empty | That node took the hidden file for the equal one, and confirmed it |
| After a clock was set back, a backup had neither version | A successor with an earlier time caused a plain deletion, to prevent cycles |
| A merge erased a version that a running backup needed (by reading) | It applied the markers of replacements despite the hold |
| An update through a node of 0.3.0 dropped a file's sync sources (by reading) | Only three of the new fields were inherited |

**Fix.** One rule replaces the chain in `replaced_blob_ids`: a replaced blob says so in a manifest of its own, and a file is the latest of its blobs that is not obsolete. Nothing that happens to the successor can undo that.
A lock on each of the two files prevents cycles, in place of the order of times. The manifest states a purpose and a text size that 0.3.0 neither lists, searches nor matches. A merge during a hold replaces blobs in the same way.

**Wrong guess.** The first version allowed a cycle, as each of its files was deleted by somebody. The tester of the fix lost both versions to two opposite requests, each of which promises that one stays (`test_two_files_that_replace_each_other_at_once_leave_one`).

**Rejected.** Checking the table again after the link fixes only the first row. Listing replaced blobs in the write log would make 0.3.0 write a new blob, also for an attachment, but each write reads that log, and a `sync` can replace 50,000 files in one hold.

**Cost.** One more manifest, one more catalog change and four Paxos slots for each replaced file. A replacement whose successor is deleted first gets 409.

**Open.** During a hold, a node of 0.3.0 confirms the attachment of a replaced file's ID, and the file stays deleted. It writes nothing that would tell that from an update of the old blob.

**Tests.** `test_replacement_that_overlaps_the_deletion_of_its_successor_is_true`, `test_released_node_treats_a_replaced_file_as_deleted`, `test_replacement_by_a_file_with_an_earlier_time_is_held_and_final` and `test_merge_during_a_backup_hold_erases_no_replaced_version`. The second row has none.
