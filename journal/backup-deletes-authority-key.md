# A backup's `ca.crt` made a node delete the current `ca.key`

**Found by** the operator's tester, who copied a backup from before `create-ca` over the CA's node.

**Cause.** The node deleted its key whenever the `ca.crt` beside it was replaced, without checking that they belong together.

**Fix.** A key is deleted only if it is the replaced certificate's. `ca.created` has the key's own certificate, from which `ca.crt` is written again.

**Cost.** None. A backup that has an earlier `ca.key` still overwrites the current one.

**Tests.** `test_earlier_certificate_from_a_backup_does_not_delete_the_authority_key`.
