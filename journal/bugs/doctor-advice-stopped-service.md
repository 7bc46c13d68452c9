# `doctor`'s advice made a key file unreadable

**Found by** the operator's tester, with a private key of `root:seqsplit` and mode 640, as is usual on Debian.

**Cause.** The check ignored the file's owner. After its `chmod go=`, the node exited at its next start.

**Fix.** A file that the data directory's owner does not own may be readable by its group. If others can read it, the advice first changes its owner.

**Cost.** `doctor` does not check who else is in that group.

**Test.** `test_doctor_keeps_a_credential_readable_for_the_service`.
