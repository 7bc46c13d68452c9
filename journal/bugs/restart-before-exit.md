# A test restarted a node before it had exited

**Found by** a full run, in which `test_later_of_two_concurrent_authorities_replaces_the_other` timed out.

**Cause.** The test sent SIGKILL and started the node again at once. The old process still had the data directory's lock, so the new one exited.

**Fix.** The four tests with that pattern wait for the exit.
