# Reading a large record failed on a slow link, or stalled the node

**Found by** the storage and API testers. A record of 10,000 tokens with log probabilities gave 503 through a node at 20 Mbit/s, and
40 concurrent reads of a smaller one made peers report the node unreachable. So did a purge of 32,000 records.

**Cause.** Every holder sent its whole copy in one message on the control lane, also for a deletion, within a fixed 2 s. The event loop
validated and copied all three. A purge queued every erasure, and a catalog marker for every record, in one step.

**Fix.** Holders send their copy's extent and first 16 KiB. `CopyTransfer` fetches the rest from one of them in parts of 128 KiB on the repair
lane, and its timeout runs from the last part. A person's reads take turns, two at a time. A purge keeps 64 erasures in the store's queue, and writes
markers only for records that have moved, whose released summaries name no owner.

**Cost.** A record over 16 KiB takes one more round trip for each part. Copies are compared in their first part and at their last token,
whose logits hash depends on the earlier ones, and no longer token by token. A large purge is confirmed before its last copies are erased.

**Tests.** `CopyTransferTest`, `PurgeQueuesABoundedNumberOfErasures`, and `test_concurrent_reads_of_a_large_record_move_one_copy_each` in `tests/records/test_record_store.py`.
