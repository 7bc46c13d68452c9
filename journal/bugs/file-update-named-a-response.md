# The update of a deleted file got a 404 that named a response

**Found by** the load tester.

**Cause.** A manifest is a record. If its blob's marker arrives between the first and the last copy of its write, that fails with the error of a deleted response.

**Fix.** The write of any record of a blob reports a missing file instead.

**Failed runs.** Two tests with overlapping requests passed without the fix, in 20 and 72 rounds, so the cause is derived from the code, and the test has a fake cluster.

**Cost.** None: only the error differs.

**Test.** `WriteThatOverlapsTheDeletionOfItsBlobReportsTheFileAsMissing`.
