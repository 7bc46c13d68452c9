# A repeated upload or attachment reverted a file's attributes

**Found by** the storage tester, with an `Idempotency-Key`, and by the load tester, with a repeat that overlapped an update.

**Cause.** A key was recognized only in the ID of a file that it had created. And an update logged its write under the stored blob's ID, so a repeat took the file for an unfinished upload, and rewrote it with the update's revision.

**Fix.** A manifest has the digests of the last 64 keyed requests that set its attributes. An update's log line is marked, and the copy of an unfinished blob keeps its revision, so every update outranks it.

**Cost.** A keyed upload or attachment of a file that the matter has writes a manifest although it changes nothing. The same key with other attributes counts as another request there, and gets no 422.

**Tests.** `test_keyed_repeat_keeps_updated_attributes` and `test_repeated_upload_keeps_a_simultaneous_update`.

## Simultaneous requests

The load tester also attached one file twice at once, with and without attributes. Both blobs had the revision 0, so half of the files had no attributes. A copy with attributes now has the revision 1; a lock would cost each attachment two Paxos slots.
Two overlapping batches with one key got two IDs, and now look for the key again under a lock.
Tests: `test_attachment_keeps_the_attributes_of_a_simultaneous_one` and `test_overlapping_repeat_of_a_keyed_batch_gets_the_same_batch`.
