# A deleted file stayed cached, and whole in the records of a table

**Found by** the access, library and review testers. After a confirmed deletion, the same text was still `cached_tokens`, and a member who joined later read it in a step's record.

**Cause.** Sections and the prefill of tools had no tags. A file in two matters was tagged with the newer one, whatever the header said. An erasure was applied once, and nothing linked a step's record to its file.

**Fix.** Tags derive from [the request's set](../request-access.md), and the header's matter is searched first. [The blob's deletion marker](../file-erasure-as-a-state.md) keeps later jobs from caching it, erases the steps' records, and ends a download.

**Tests.** `tests/library/test_file_contexts.py`. Its test of a deleted matter failed at first, because a node keeps an erased matter's file table for up to a second. The check now reads the matter's entry too.

**A regression of the first fix.** A tester found that deleting one of a file's two copies ended a private table's run with 404: the marker erased the running steps, and the run tolerated that only if no copy remained. Such a step is now repeated, up to 8 times, and opens the remaining copy. Comparing blobs would not do, because a step can open another copy than its run did. Test: `test_private_table_continues_with_another_copy_of_a_deleted_file` in `tests/library/test_lost_access.py`.
