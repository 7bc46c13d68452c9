# A node exited without a log line

**Found by** a test run, at about a SIGSTOP ([tests-on-other-hosts.md](../tests-on-other-hosts.md)). The operator's tester reproduced such an exit by ending the
shell that had started a stopped node.

**Cause.** The kernel sends SIGHUP to a process group that becomes orphaned with a stopped member, as it does when a terminal closes. `serve` had no handler.
That this was the first exit's cause is likely, but unproven.

**Fix.** SIGHUP is logged and drains the node, unless it is ignored, as under `nohup`. A second one does not cut the drain short.
Neither does a first SIGTERM after it, which the keys' tester found to stop the node at once in the first version.

**Test.** `tests/api/test_hangup.py`.
