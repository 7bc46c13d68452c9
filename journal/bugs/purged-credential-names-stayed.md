# The credential names of a person whom 0.3.0 purged stayed in the stores

**Found by** a review of the purge, after [its fix](credentials-outlived-their-revocation.md) had covered only new purges.

**Cause.** Release 0.3.0 did not empty the person's slots, and no command reaches a person who is gone.

**Fix.** At its start and every 10 minutes, a node empties the slots whose account key is purged. That also covers an archive of 0.3.0, and a purge through a node that is not upgraded yet.

**Rejected.** Emptying the slots of every revoked key. In a restored cluster, that write would outrank a later key of the old cluster in a merge.

**Test.** `test_upgrade_erases_the_credential_names_of_a_purged_person`.
