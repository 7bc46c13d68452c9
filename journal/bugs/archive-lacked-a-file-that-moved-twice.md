# An archive lacked a file that was moved twice during the backup

**Found by** a review of [the earlier fix](archive-lacked-a-moved-file.md). It was reproduced with a proxy that moves the file before chosen pages: the restored cluster had it in no matter.

**Cause.** The archive had the first copy's deletion. The second copy was erased before the pass for recent blobs read it, and the third was later than that pass's interval.

**The same mistake elsewhere.** One move sufficed if its target was created between the registry's page and the markers: the archive had the copy, but not its matter.

| Option | Result |
|---|---|
| Add later blobs to the earlier markers | They lack their matter, and the markers of the versions that they replace |
| Defer the erasure of recent blobs | The manual promises that a deletion does not wait for a backup |
| Repeat the pass until no file is deleted during it | A bulk deletion would repeat it for minutes, although the archive has those files |
| Repeat it only after a deletion of something that the archive lacks | Chosen |

**Fix.** The command keeps the registry and the markers in memory, and reads both again after the pass. If they show that the pass can have missed a copy or a matter, the later ones replace them, and another pass follows. The archive has one set of them, as before.

**Cost.** Only if a file or matter was deleted during the backup or the minute before: one more read of the catalog for each pass, and at most 8 passes, each with a scan of the summaries and the files of over a minute. The command holds up to two catalogs, and the ID of each record of the library.

**Limits.** A marker does not say when its blob was created. So if new files are deleted during all 8 passes, the command cannot tell them from a moved one: it keeps the last pass's markers, and warns. Failing instead would leave such a cluster without any backup. A deletion that has reached a store but not yet the answering node's catalog is not seen.

**Tests.** `test_archive_has_a_file_that_moves_during_its_last_pages` and `test_backup_ends_with_a_warning_if_each_pass_misses_a_deleted_file`.
