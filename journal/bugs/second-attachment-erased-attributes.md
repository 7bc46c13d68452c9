# A second attachment erased a file's attributes, and took it from its batch

**Found by** the library and stress testers.

**Cause.** Omitted attributes were read as `{}`, and a batch was only the one `batch_id` of each file.

**Fix.** Omitted attributes stay. A batch is an internal file with its file IDs. A list of batch IDs in each manifest was rejected, because two concurrent copies of a file each write their own manifest.

**Cost.** One more write for each batch, which stays until its matter is deleted. A matter can have 50,000.

**Test.** `test_later_attachments_keep_the_attributes_and_the_batches`.
