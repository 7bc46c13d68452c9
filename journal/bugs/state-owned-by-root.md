# A failed `join` made root the owner of `state`

**Found by** the tester of the operators' fixes. After a failed `sudo seqsplit join` on the data of 0.2.1, the service exited with "Permission denied". A refused `init` did the same.

**Cause.** Opening a version 1 file [rewrites it](state-without-checksum.md), and these commands transfer the files to the service's user only when they succeed.

**Fix.** A `state` that root writes gets the owner of the data directory.

**Cost.** None.

**Tests.** `test_refused_init_keeps_the_owner_of_a_state_file_that_it_migrates`.
