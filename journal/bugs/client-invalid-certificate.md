# One node's invalid certificate failed the Python client's calls

**Found by** the clients' tester, by reading. Each call that started on that node raised, while the others served.

**Cause.** The error was final, so that a missing `ca_file` is reported at once.

**Fix.** The call probes the other nodes, and continues without that one if any replies over a verified connection. Otherwise it raises the same error, one probe later.

**Test.** `test_node_with_an_invalid_certificate_is_skipped`.
