# A deleted file survived in a concurrent attachment

**Found by** the library tester. Both requests got 200, and the matter kept 22 of 30 files.

**Cause.** The copy never checked its source again, and the deletion listed the owners once.

**Fix.** A copy checks its source after it has logged its write. The deletion waits for logged writes, and repeats until no copy is left.

**Cost.** If a node fails during a write of that file, its deletion gets 503 until the node returns or is removed.

**Test.** `test_deleted_file_survives_in_no_concurrent_copy` in `tests/reviews/test_review_changes.py`.
