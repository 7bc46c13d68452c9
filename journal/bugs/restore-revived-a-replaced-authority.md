# A restore signed with a replaced CA

**Found by** the operator tester. The machine with the new `ca.key` was off during the later of two backups. A restore from both took the earlier archive's CA, without a warning.

**Cause.** Only a node with `ca.key` added `ca.replaced` to an archive.

**Fix.** Every node sends it, and the archive has the union. The restore then creates a new CA, and warns.

**Test.** `test_archive_without_the_key_keeps_a_restore_from_using_a_replaced_authority`.
