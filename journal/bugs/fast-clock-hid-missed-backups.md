# A clock that was ahead hid missed backups

**Found by** the operator tester. After a backup through a node whose clock was 10 days ahead, `doctor` called it "0 min ago" for 10 days.

**Cause.** Its age was the difference of two wall clocks.

**Fix.** The age is at least the cluster time that has passed. Time with all nodes off does not count in that. So `doctor` also warns if the age by the wall clock is over an hour less than that, or than zero: the true age is then unknown.

**Limit.** If the cluster stays off until the backup's date has come, nothing shows that the clock was ahead.

**Test.** `test_backup_through_a_node_whose_clock_is_ahead_ages`.
