# The node that was upgraded last lost its retention period, and its records

**Found by** the operator tester. A 0.1.0 node with unlimited retention started 15 s after the others. The cluster kept their one minute, and
the node erased its records at once.

**Cause.** A node that missed the upgrade dropped its whole registry, settings included, and the period of old records was fixed in the first
configuration.

**Fix.** Settings that no admin has written survive that drop, and merge as in the upgrade. Each old node writes its period as a catalog entry that no
admin overwrites, and old records have the longest. Records that are created before the last entry arrives get that period too. Until then a
node refuses a copy that it would erase at once, and every upgraded node checks the locations of its records, because a peer's copy can have expired.

**Rejected.** Using the merged setting as the period of old records makes the result depend on whether an admin changes it before the last node
starts. Suspending expiry until that node starts keeps documents for ever if it is dead.

**Cost.** One lookup for each record after an upgrade from 0.1.0. Markers of old records are kept while an old member has neither started nor been removed.

**Test.** `test_node_that_starts_last_keeps_its_floor_and_retention`.
