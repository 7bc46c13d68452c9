# `create-ca` dropped the public names of the previous CA

**Found by** the operator tester.

**How it showed.** After the first machine's removal, the `create-ca --replace` that `remove` prints made a CA that could not sign for the other nodes' public names.

**Cause.** `--ca-name` is only in the configuration of the machine on which `init` ran.

**Fix.** `create-ca` adds the names that the node's `ca.crt` permits.

**Cost.** `create-ca` cannot drop a name.

**Test.** `test_new_authority_keeps_the_names_of_the_previous_one`.
