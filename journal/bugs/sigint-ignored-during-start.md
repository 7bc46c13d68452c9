# A starting node ignored SIGINT

**Found by** the test suite, when a shell ran it in the background: a node that got SIGINT just after its start never stopped.

**Cause.** A shell's background job inherits SIGINT as ignored. The node installed its handler only when its event loop began, so an earlier signal was lost.

**Fix.** `serve` restores the default action first, as `up` does for its nodes. **Cost.** None.

**Test.** `test_sigint_stops_a_starting_node_whose_shell_ignores_it`.
