# A hung disk blocked the event loop

**Found by** the operator's tester. With its file system frozen, a node answered nothing after one `keys create` elsewhere.

**Cause.** The event loop wrote `state`, whose lock was also held during other threads' writes. It also read and wrote the certificate files every 10 s, and deleted disputed weights.

**Fix.** A thread writes `state`, outside the lock that readers take. The certificate files, a changed address and the deletion have threads too. The loop still reads `/proc` and `/sys`, and writes the log.
The HTTP threads have [their own fix](hung-disk-blocks-http-threads.md).

**Cost.** A crash can lose the last milliseconds of changes to `state`, which the node learns again from its peers.

**Tests.** `UpdateAndReadDoNotWaitForAHungCommit` in `data_directory_test.cc`, and `test_hung_read_of_a_certificate_file_does_not_block_the_node`.
