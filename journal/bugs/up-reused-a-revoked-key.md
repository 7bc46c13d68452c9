# `up` started a new cluster without a working key

**Found by** the tester of the access repairs. A regression of [the revocation marker](copies-enabled-a-revoked-initial-key.md).

**Cause.** After the nodes' directories were deleted, `up` kept `admin.key`, and its marker made every node ignore that key.

**Fix.** When `up` creates a cluster, it replaces a key that has a marker. `init` already removed the marker, and a restore generates a key.

**Rejected.** Removing the marker, as `init` does for a file that the operator can have supplied: the key may have been revoked because it leaked.

**Test.** `test_new_cluster_has_a_key_after_the_revocation_of_the_previous_one`.
