# A file got 404 while another copy of it was deleted

**Found by** the tester of histories, without a fault: 8 of 8 downloads of a person's own file, while a colleague removed a matter's copy. Release 0.3.0 has it too.

**Cause.** A read selects one copy, and returned that copy's error.

**Fix.** `/content`, `/text` and `/pages/N` search again, and read another copy.

**Not fixed.** By reading, a question by `file_id` and an attachment fail in the same way. Their cache scope and their source are fixed before the read, and no fix was built.

**Limit.** A node that learns of the deletion later than the stores which it reads from finds the same copy again, and replies 404.

**Cost.** One more search after such a failure.

**Test.** `test_own_file_is_read_while_a_matters_copy_is_deleted`. Its first version failed 1 of 20 runs, four at once on two busy CPUs: beside a download of 8 MiB, the deletion got the 503 that asks for a repeat. The test now repeats it, and has 2 MiB.
