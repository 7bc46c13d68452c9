# `ask` with one URL never failed over

**Found by** the clients' tester. The node stalled as `ask` started, answered, and then died. `ask` retried only that node.

**Cause.** A failed listing of the nodes counted as a cluster of one.

**Fix.** The listing is retried within the retry timeout, for `extract` too.

**Test.** `test_ask_lists_the_nodes_again_until_it_has_them` in `tests/clients/test_command_line.py`.
