# "Read as windows-1252" deleted the file before its new upload

**Found by** a tester, by reading the page's code.

**Symptom.** If the second upload failed, or the tab was closed, the matter no longer had a file that the page had called saved. After a success, the file had lost its attributes and its sync sources.

**Cause.** The page sent a deletion and then the upload. That dates from a node that returned the unread copy for a repeated upload.

**Fix.** The page only uploads. The node stores the new file with the attributes of the equal one, and then replaces that.

**Elsewhere.** The page's other deletions are each one confirmed action; a table, a checklist and a key are replaced in one request. `sync` writes before it removes, and `compare`, `extract` and `calibrate` rename their output into place.

**Cost.** None.

**Test.** `test_failed_upload_in_another_encoding_keeps_the_stored_file`.
