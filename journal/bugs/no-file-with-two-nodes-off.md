# No file could be read with two of six machines off

**Found by** four testers. Every download, table and audit segment got 503, also for a new upload. The fault tests accept any 503.

**Cause.** A part has no last token, so it counted as an unfinished response, which needs all stores but one. Lists of files were incomplete too, which stopped searches, `sync` and deletions.

**Fix.** Any copy of a part will do. In a cluster of five or more, parts and manifests commit on three machines, so their lists are complete without two.

**Cost.** See [Versions of files, tables and checklists](../versions-of-library-objects.md).

**Test.** `test_four_of_six_nodes_serve_every_route` in `tests/library/test_library_outages.py`.
