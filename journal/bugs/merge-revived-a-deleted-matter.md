# A merge revived a deleted matter, and undid a matter's settings

**Found by** the operator's tester. The office restored Monday's archive and used a matter. It then restored Tuesday's, and merged the first restore. A matter that was deleted on Tuesday was listed again, and confirmed uploads that it never stored. One that was changed on Tuesday got its old name and expiry back.

**Cause.** Both rules assumed that the running cluster has the later entry. Here the source has: a restored cluster rewrites a matter's entry at its first use. The merge emptied such an entry only for a purge in the source, and merged settings only into the cluster's entry.

**Fix.** The cluster's purge empties the entry too, as it does for a person. The settings are merged into whichever entry is later.

**Limit.** The files that the first restore has added to the deleted matter are left out, because a purge is permanent.

**Cost.** None in speed or format.

**Test.** `test_merge_of_a_restore_from_an_older_backup_undoes_no_change_of_a_matter`.
