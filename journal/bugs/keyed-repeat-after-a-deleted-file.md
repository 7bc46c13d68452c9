# A keyed repeat got 404 after its file's deletion

**Found by** the load tester. The response was still stored.

**Cause.** A request reads its files before it looks up its key.

**Fix.** After that 404, a request with a key resumes the key's records if they have its fingerprint. Generating with an empty text in the file's place was rejected: if the record were deleted meanwhile, the answer would lack the file.

**Limit.** Such a repeat must state the same parameters, defaults included.

**Test.** `test_keyed_repeat_gets_its_response_after_the_deletion_of_its_file`.
