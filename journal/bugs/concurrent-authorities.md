# Two CAs that were created at once both kept signing

**Found by** the operator's tester, with `create-ca` on two nodes within 10 s.

**Cause.** A new CA replaced only those that its node had heard of.

**Fix.** `create-ca` stores the time in `ca.created`, and the nodes with a key announce it. The holder of the earlier of two CAs marks its own as replaced. With wrong clocks the other one can remain, but only one does.

**Cost.** One more file.

**Tests.** `test_later_of_two_concurrent_authorities_replaces_the_other`.
