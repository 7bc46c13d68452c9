# Uploads to a low disk stalled other people's questions

**Found by** the stress tester. Two people had eight uploads open each, and a third person's question on a stored file took 16 s.

**Cause.** Each write waits 20 s for a disk, on one of the 16 threads that all library calls shared.

**Fix.** Calls that store records have 16 threads of their own. Reserving threads for people who hold none was rejected: more uploaders fill those too, and an uploader's own questions would still wait.

**Cost.** 16 more threads. The upload's 503 still takes 20 s, since no node knows the free space of the others, and other writes can queue behind it.

**Test.** `tests/library/test_low_disk.py`.
