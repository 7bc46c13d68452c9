# A node with a hung disk did not exit on SIGTERM

**Found by** the tester of the operator's fixes, with a frozen file system.

**Cause.** The event loop stopped, and the destructors joined a thread that was blocked on the disk.

**Fix.** The process exits with 1 if its shutdown takes 20 s. That ends a wait which a signal can end, as on a network file system. A thread that waits for a frozen file system is uninterruptible, so not even SIGKILL removes the process before the thaw.

**Cost.** A shutdown that needs over 20 s is cut short, and counts as a crash.

**Test.** `test_node_with_a_hung_disk_exits_on_sigterm`.
