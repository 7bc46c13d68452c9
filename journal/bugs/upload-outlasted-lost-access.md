# An upload added its file 10 s after its person had lost access

**Found by** the load tester, with 12 MB through a node on a link of 20 Mbit/s.

**Cause.** Access was checked when the write was logged, and not again after its parts.

**Fix.** It is checked again before the manifest. The parts of a refused write are erased as those of an interrupted one.

**Cost.** One more check of access for each upload.

**Limit.** The request still stores its remaining parts before it gets its error.

**Test.** `test_upload_that_loses_access_during_its_parts_adds_no_file`.
