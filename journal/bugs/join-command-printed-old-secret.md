# `join-command` printed a replaced secret on a full disk

**Found by** the tester of the operator's fixes.

**How it showed.** After a removal, `join-command` on a node with a full disk printed the previous secret, with which no machine can join.

**Cause.** The command reads the state file, and the node had the new secret only in memory.

**Fix.** The command tries the secret on the running node. While that rejects it, the command reads the file again, and after 6 s it fails and names the remedies.
A preallocated file would have covered neither a failed disk nor a copy-on-write file system.

**Cost.** One TLS handshake, or up to 4 s if the node hangs.

**Test.** `test_join_command_prints_no_replaced_secret_on_a_full_disk`.
