# An archive lacked a file that was moved during the backup

**Found by** the operator's tester. A file was attached to a second matter and deleted from the first while a backup ran. The restored cluster had it in neither.

**Cause.** The backup reads records in the order of their IDs, and the markers last. It had passed the new copy's manifest, and then took the old copy's deletion.

| Option | Result |
|---|---|
| Hold deletions during a backup, as replacements are | A deleted file's text would stay for up to 15 minutes after the backup, and the manual promises that it does not wait |
| Omit the markers of that time | The old copy can be erased before its records are read |
| Read the new records before the markers | A move during that second series is lost in the same way |
| Read the library's new records after the markers | Chosen. Each deletion in the archive precedes that series, and so does the copy that preceded it |

**Fix.** If the markers have a recent deletion of a file or a matter, the command requests the library's records that were created up to the last marker page. Later ones could lack their matter or their replacement's marker.

**Cost.** In that case, a second scan of the summaries, and a second transfer of the files from that time. The archive has each record once.

**Limits.** A file is still lost while a node runs 0.3.0, which has no such pages. A second move needed [a further fix](archive-lacked-a-file-that-moved-twice.md).

**Tests.** `test_archive_has_a_file_that_moves_after_its_records_were_read` and `ExportCallsTest.IntervalSelectsOnlyTheLibrarysRecordsOfItsTime`.
