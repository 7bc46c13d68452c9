# A merge accepted an unrelated cluster with the same directory

**Found by** the operator's tester. One account had signed in to a pilot cluster and to the office's, from separate `init`s. `merge` of the pilot's archive succeeded: its purge of that person erased their records in the office, and its `retention_days` applied. Release 0.3.0 has it too.

**Cause.** Two clusters count as related if they have an API key in common. An account's first key derives from the account's ID alone, so that two related clusters create the same person.

**Fix.** Only bearer keys count, which are random. Every related cluster has the first admin key or its tombstone. Account keys still count for a source without any bearer key, which is a damaged store. A restore from several inputs has the same check.

**Cost.** None for related clusters.

**Test.** `test_merge_refuses_an_unrelated_cluster_with_the_same_account`.

**Still open.** A check of another fix restored a corrupt store that had lost the row of its only key in common with an archive, whose merge was then refused as unrelated. No fix was attempted. The expected failure is `test_archive_merges_after_the_restore_of_a_store_without_its_key`.
