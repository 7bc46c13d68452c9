# A backup's `ca.crt` made a node delete the current `ca.key`

**Found by** the operator's tester, who copied a backup from before `create-ca` over the CA's node.

**Cause.** The node deleted its key whenever the `ca.crt` beside it was replaced, without checking that they belong together.

**Fix.** A key is deleted only if it is the replaced certificate's. `ca.created` has the key's own certificate, from which `ca.crt` is written again.

A backup with an earlier `ca.key` also overwrote the current one, and then no node could join. A CA that replaces another now has a copy in `ca.copies/HASH/`, a path that no earlier backup has.
If `ca.key` holds a replaced key, the node writes the current one again. The copy is deleted when its CA is replaced or `ca.key` is moved away.

**Cost.** A second file with the CA's key. Emptying the data directory deletes both, like the loss of the disk.

**Tests.** `test_earlier_certificate_from_a_backup_does_not_delete_the_authority_key`, `test_backup_from_before_create_ca_leaves_the_current_authority_key` and `test_no_copy_of_a_replaced_or_moved_authority_key_remains`.
