# A survivor or an interrupted merge erased edited tables

**Found by** the backups and operations testers. Five of six tables of an archive were gone after a restore that also named one survivor.

**Cause.** Every node has every marker, but only three have each record. A merge also sent all markers first.

**Fix.** A replacement's marker names its successor. It applies only with a whole or deleted successor, and is sent last. A first version missed the markers of single records that had moved; the model-based test found that.

**Cost.** See [Versions of files, tables and checklists](../versions-of-library-objects.md).

**Test.** `test_library_has_every_confirmed_change` in `tests/backups/test_library_sequences.py`, with odd seeds; `FileIndexTest`.
