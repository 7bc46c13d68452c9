# A survivor undid changes that restored nodes had confirmed

**Found by** reviews of 0.2.4, which listed three cases as known issues. A survivor brought back removals of restored nodes, and so dropped the changes that only those had stored.
A laptop that knew a later disk made a restored node stop voting. A founder that was restored alone, and that a node joined, replaced the running membership.

**Cause.** Restored nodes and survivors had one cluster ID, so they merged catalogs and took the greater slot while both could serve.

**Fix.** A restore creates a new cluster, and copies that start without a majority begin an epoch. Neither exchanges data with the other history; see [the design](../keeping-histories-apart.md).

**Test.** `CopiedStoreTest` in `src/cluster/catalog/identity_check_test.cc` has the three cases, which were expected failures.
