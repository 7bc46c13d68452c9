# `sync --watch` exited if it started during an outage

**Found by** the clients tester, with the nodes off at the command's start, as after a power failure.

**Cause.** The first request had no retries, so that a wrong address failed at once. The watcher's own retries began only after it.

**Fix.** That request is repeated for 30 s, as with a single `--url` already, and a watcher repeats its whole start until a node answers. A wrong key still fails at once.

**Test.** `test_watch_that_starts_during_an_outage_waits_for_the_cluster`.
