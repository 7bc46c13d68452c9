# A clock that was ahead extended a session, and hid missed backups

**Found by** the operator's tester. A sign-in on a node that was 10 days ahead gave a session that lasted 10 days longer. After a backup through it, `doctor` said "0 min ago" for 10 days.

**Cause.** Only the expiry time was compared, and `doctor` showed a negative age as 0.

**Fix.** A node refuses a session that starts over a day in its future. `doctor` warns of a backup that is dated over an hour ahead.

**Rejected.** A tolerance of an hour: a node whose clock has the local time of its zone would refuse every session of the others. Cluster time: it stops while the cluster is off, and a restore moves it back.

**Limits.** A smaller error still extends a session. One that was refused works for its lifetime when its time comes, unless its slot was reused.

**Tests.** `test_session_from_a_clock_that_was_ahead_ends_with_its_correction` and `test_doctor_warns_of_a_backup_that_is_dated_in_the_future`.
