# `recover` accepted a removed node that had only just joined

`test_recover_refuses_a_node_that_was_removed_while_it_was_off` failed once on a loaded host, where it had killed the node about 0.2 s after its first connection. Seventy more runs passed.

`recover` asks the members whether this node was removed, unless the state file has no recorded key of another node. It took fewer than two keys for that case.
But a new node's state can have the founder's key before its own. It now counts the other nodes' keys.

The failed run's state file was not kept, so this cause is inferred from the code. The test's case `has_only_founder_key` writes such a file, and fails without the fix.
