# The personal copy of `upload_and_poll` could only be deleted with the matter's

**Found by** a review of the known issues, whose advice for that copy also erased the matter's.

**Cause.** The SDK uploads a personal file and attaches it. Both copies have one ID, and OpenAI's only deletion erases both.

**Fix.** `DELETE /v1/me/files/ID` erases only the caller's copy. It is a path, because a node of 0.3.0 would ignore a parameter and erase both.

**What stays.** The copy does not end with the matter by itself. The SDK sends the same requests for `files.create` followed by `create_and_poll`, after which a program may attach the file elsewhere or download it. Erasing it would lose a confirmed upload.

**Test.** `test_deletion_of_the_own_copy_keeps_the_matters_and_names_no_matter`.
