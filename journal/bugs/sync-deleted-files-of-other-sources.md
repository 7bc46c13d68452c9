# A sync deleted files whose source still existed

**Found by** the library tester. A second drive at a subdirectory deleted the first drive's files. A file that moved between two synced directories was in neither. A rename erased the text of a file that needed `--encoding`. Each run reported "0 failed". Cloned drives were a known issue.

**Cause.** Only the root had a volume ID. Any file with the same path and hash counted as stored, whoever could delete it. A move was an upload and a deletion.

**Fix and cost.** See [the identity of a synced file](../synced-file-identity.md).

**Tests.** `tests/library/test_sync_identity.py`, whose 13 tests fail on 0.3.0, and `test_sync_histories.py`. No test has an NFS mount or a drive with a serial number.
A cluster was also upgraded from 0.3.0 by hand, one node at a time, with an edit, a move and a deletion synced after each node.
