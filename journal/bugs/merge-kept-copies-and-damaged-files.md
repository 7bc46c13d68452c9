# A merge kept a copy of a deleted file, and left an erased one damaged

**Found by** the author of the [versions' design](../versions-of-library-objects.md), as two of its limits.

**The copy.** `DELETE /v1/files/ID` marked only the copies that the restored cluster had. It now also writes a registry entry for the file and the person, and a merge leaves out the earlier clusters' copies in the matters that the person edits.
A marker for each of the person's matters was rejected: it misses those created after the backup. The cost is about 100 bytes for each such deletion, in restored clusters only.

**The damaged file.** An earlier cluster's erasure of a matter covers that cluster's records. So it erased a file's parts, and left the manifest of a later update. A merge now deletes such blobs first, and a restore drops the manifests of a blob whose parts the erasure covers.

**Tests.** `test_merge_brings_no_copy_that_a_deletion_would_have_erased` and `test_erasure_of_a_matter_leaves_no_damaged_file`.
