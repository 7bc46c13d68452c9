# A copy of `ca.key` made the CA replace itself

**Found by** the tester of the operators' fixes. After a `create-ca`, `ca.key` and `ca.crt` were restored on a second node, as the manual says, and the first one returned. Both deleted the key.

**Cause.** The copy has no `ca.created`, so it counted as the earlier of [two concurrent CAs](concurrent-authorities.md), and its node listed the shared hash as replaced.

**Fix.** Only CAs with different hashes are compared.

**Cost.** None.

**Tests.** `test_copy_of_the_authority_key_does_not_replace_its_own_authority`.
