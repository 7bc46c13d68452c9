# A session from a clock that was ahead outlasted its lifetime

**Found by** the operator's tester. A sign-in on a node that was 10 days ahead gave a session that lasted 10 days longer.

**Cause.** Only the expiry time was compared.

**Fix.** A node refuses a session that starts over a day in its future.

**Rejected.** A tolerance of an hour: a node whose clock has the local time of its zone would refuse every session of the others. Cluster time: it stops while the cluster is off, and a restore moves it back.

**Limits.** A smaller error still extends a session. One that was refused works for its lifetime when its time comes, unless its slot was reused.

**Test.** `test_session_from_a_clock_that_was_ahead_ends_with_its_correction`.
