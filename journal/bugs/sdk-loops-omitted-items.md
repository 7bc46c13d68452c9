# The SDK's loops omitted items, and a deleted cursor gave 400

**Found by** the library and stress testers. With `before`, a loop gave 20 of 49 files. A file that was attached later came first. The list of reviews failed after its cursor's deletion.

**Cause.** A page with `before` ended next to that cursor, and the SDK continues only with `after`. A matter's files were in the order of their IDs, which an attachment keeps. Other lists searched for their cursor.

**Fix.** A page starts at the beginning of its range. A matter's files are in the order of their arrival. The SDK's cursor is only an ID, so each node remembers the times of the last 50,000 deleted files; an unknown cursor widens the range. Other lists of several pages are in the order of their IDs.
A stored entry for each deleted file was rejected, since it grows the catalog for a loop that lasts seconds.

**Cost.** `before` with a `limit` no longer returns the adjacent page; `after` in the opposite `order` does. A node that restarted since its cursor's deletion can repeat files. `limit=5` on reviews gives the five newest, not the five last edited.

**Tests.** `tests/library/test_lists_and_repeats.py`. One assertion of `test_batch_reports_each_file_and_a_list_survives_deletions` expected the adjacent page and failed; it now expects the whole loop.

## The fix broke a loop that attaches its files again

The tester of the clients' fixes deleted and attached each file in the loop, and got 3 of 7 files, or an endless loop: the cursor took the time of its new attachment.
Now a file's position is the first time that the node remembers for it, also if both changes fall between two loads of the table.
Taking the old time only for the cursor was rejected, since an ascending loop would meet each file again at the end.
The cost: such a file's `created_at` is out of order. The memory is the node's own, so a loop of this kind across the node's restart can still omit or repeat files.
Test: `test_loop_that_attaches_each_file_again_yields_each_once`.
