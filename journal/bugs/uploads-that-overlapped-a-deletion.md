# An upload that overlapped a deletion undid it, or got 404

**Found by** a developer, by reading, and then by the load tester on a slow link.

| How it showed | Cause | Fix |
|---|---|---|
| An upload or attachment through a slow node is repeated on another, and the file is deleted. The first attempt ends, and the ID is back for good | All attempts write one ID, and a deletion marked only blobs with a manifest | A deletion or replacement also marks the logged writes of its file. Such a write succeeds, as if it had preceded the deletion. An attempt that logs its write later finds its lock released, and starts again |
| The same slow attempt reverted a confirmed update of the attributes | After the loss of its lock it applied its attributes again, in case the repeat had others | It counts as the earlier upload, and adds only names that no manifest of the current blob has |
| An abandoned batch attached a file that was deleted after its repeat (found by the tester of the fix) | Only its first file checked that the client was connected | Each does, after the read of its source |
| Of two slow uploads to one path, the first one's attributes were lost (the same tester) | The second took the lock over, and its blob hid the first | It adds the names that only the hidden blob has, unless the file was updated since |
| An upload got 404 while its equal file was deleted | It updated the equal file that it had listed | It stores a new file |

**Wrong guess.** A paused first node does not show the first case: it loses its lease, and its attempt fails. The test needs a slow link. Two tests of the batch with small files passed without the fix: a closed connection already ends a batch between files, so the source has to be read slowly.

**Not reproduced.** A dead node's logged attribute update was suspected to keep a replaced file's bytes. `HasLoggedWrite` has ignored updates since [their lines have a prefix](repeats-reverted-attributes.md). A node of 0.3.0 writes none, so its update delays that erasure until it returns or is removed.

**Cost.** One read of the node's own registry for each deletion and each upload with a path or a key.

**Tests.** `test_abandoned_batch_restores_no_file_that_was_deleted_after_its_repeat`, `test_overlapping_uploads_to_one_path_both_add_their_attributes`, `test_slow_upload_undoes_no_change_of_the_file_of_its_repeat` and `test_upload_that_overlaps_the_deletion_of_its_equal_file_succeeds`.
