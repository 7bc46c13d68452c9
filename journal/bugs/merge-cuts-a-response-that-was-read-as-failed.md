# A merge cuts a response that the restored cluster has read as `failed` (open)

**Found by** a developer, in a check of [another fix](response-of-a-purged-author-stayed-in-progress.md). A restore had 1 token of a running response, and a survivor had 51. The restored cluster ran another model, and the response was read once. The merge then reported no longer record, and the response kept 1 token.

**Cause.** The first read that finds no node with the response's model [cancels it as a failure](failed-status-retracted.md), which fixes its final length. A merge cuts every copy at that length, although nobody asked for a cancellation. It needs a response that was unfinished in the restored input, and a change of the model before it has been generated again.

**No fix was built.** Two were considered. If a read stored no failure for restored records, their status `failed` could be retracted again, which is the bug that the cancellation fixed. A merge cannot clear the final length either, because a marker with one supersedes a marker without one, also on nodes of 0.3.0.

**Cost.** None.

**Test.** `test_merge_extends_a_response_that_was_read_as_failed` in `tests/known_bugs`, an expected failure.
