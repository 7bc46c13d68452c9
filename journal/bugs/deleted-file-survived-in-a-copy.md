# A deleted file survived in a concurrent attachment

**Found by** the library tester. Both requests got 200, and the matter kept 22 of 30 files.

**Cause.** The copy never checked its source again, and the deletion listed the owners once.

**Fix.** A copy checks its source after it has logged its write. The deletion erases the blobs of logged writes, and repeats until no copy is left.

**Failed attempt.** The deletion first waited for logged writes. The storage tester found that it then got 503 for as long as a node that had crashed in an attachment was off.

**Cost.** One catalog change for each unfinished copy.

**Test.** `test_deleted_file_survives_in_no_concurrent_copy` in `tests/reviews/test_review_changes.py`; `test_file_is_deleted_while_the_node_that_copied_it_is_off` in `tests/library/test_library_interruptions.py`.
