# `directory set` and `doctor` did not test the further servers

**Found by** the operator's tester. A second server with a certificate for another host was accepted, which would show only when the first one failed.

**Cause.** Each check ended at the first server that worked.

**Fix.** The check also opens a TLS connection to each server, and both commands warn of each that fails.

**Rejected.** Refusing the configuration: nobody could change it while one server is off. A bind on each server: one that rejects it would count towards the lockout of the service account, once for each node. So a server that accepts TLS and lacks the accounts still gets no warning.

**Test.** `test_start_tls_replicas_and_other_group_classes`, which has an absent server. It failed once, because it expected no further line from `doctor`, and now expects the warning too.
