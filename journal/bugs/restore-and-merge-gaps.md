# Restores skipped inputs, and merges revived or opened records

**Found by** following the manual on running clusters, before the release of 0.3.0.

| How it showed | Cause | Fix |
|---|---|---|
| `--restore DIRECTORY` with old node copies and a newer archive lost the later records and revived deleted ones. So did a node directory behind a symbolic link | The search found only `records.db*` and `node.key`, and followed no link | It finds archives by their signature, and follows a link that points to an input |
| Records returned after "Delete all", when an abandoned first restore was merged into the second | The markers named the known predecessors, and no input knew that cluster | One more marker covers everything below the restore version |
| A key without a handover opened the records of the survivor's later keys | Both clusters counted rotations from the backup's value, and a key opened every greater count | A key opens only its own value, and each restore skips 1,000 counts |
| A survivor's purge deleted records that the new cluster had confirmed | Only a new key spared a person | Any key entry with a later cluster's version does, such as a confirmation. The purge still ends the old key and records |
| `merge` refused a store of a later epoch, which the manual says to merge, and blamed a restore | The check predated the time limit on another epoch's markers | It refuses only an epoch whose `recover` raised the version offset |
| `backup` overwrote its own passphrase file | No check | It refuses |

**Rejected.** A random value instead of the rotation count: a generation ID has 16 bits of it, so a collision would delete another holder's records in a cluster that was never restored.
Following every link: a cycle, or a link to a large cache, would extend the search.

**Not fixed.** Two restores of one backup skip to the same count. If both rotate one person's key without a handover and are then merged, the later key opens the earlier one's records.
A missing or damaged `records.db-wal` looks like an earlier crash: 20, 25 and 27 of 30 records were restored from one directory without it, with half of it, and with one flipped bit. The key file cannot reveal that, because its slots are filled before they are used.

**What held.** Twelve seeded runs of three to five nodes took 120 backups under writes, deletions and revocations, while nodes were killed, paused and moved. Their 24 restores, and the 24 merges that followed a killed one under the same faults, lost and revived nothing that a client had seen confirmed.

**Tests.** `test_every_input_under_a_directory_is_restored`, `test_bulk_deletion_covers_an_earlier_cluster_that_no_input_knew`, `test_key_without_a_handover_opens_no_merged_record`,
`test_purge_of_a_survivor_keeps_the_records_of_the_new_cluster`, `test_store_of_a_later_epoch_is_merged_into_its_originals` and `test_archive_does_not_overwrite_its_passphrase_file` in `tests/backups/`.
