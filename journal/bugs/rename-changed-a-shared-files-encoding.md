# The rename of a file of two directories replaced its text by a wrong conversion

**Found by** the tester of the storage repairs, as a lead. Two directories with different `--encoding` renamed a shared file in turn. The first uploaded it at the new path with its wrong code page, and the second then deleted the correct conversion.

**Cause.** A file counted as its predecessor's successor by its bytes alone.

**Fix.** If the text depends on the encoding, and the successor's is neither the file's nor this run's, the file is kept and named. Once the wrong version is deleted in the matter, the next sync moves the other.

**Rejected.** Uploading the copy with the predecessor's encoding. The first directory's next run converts it again, because only that directory has it then.

**Test.** `test_rename_of_a_shared_file_deletes_no_text_of_another_encoding`.
