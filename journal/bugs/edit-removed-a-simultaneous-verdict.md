# Edit removed, without asking, a verdict from the moment of its save

**Found by** a review of [the earlier fix](page-confirmed-removals-from-stale-data.md). It was reproduced in the browser by holding the save's `PUT` while a colleague gave a verdict.

**Cause.** Only the page counted the verdicts, before its write. And a verdict checked its cell only before its own write, so it was also confirmed if the edit committed in between.

| Option | Result |
|---|---|
| A verdict changes the table's revision | Programs that send `expected_revision` would get 409 for each verdict |
| A limit on the verdicts' revisions | They are allocated before the write, so a lower one can appear later |
| Each verdict takes the table's lock | A table's verdicts would run one at a time, and wait for a node that fails during one |
| Each side writes first and then reads the other's state | Chosen |

**Fix.** The page sends `max_removed_verdict_count`, the number that the person has confirmed. The node counts and writes under a lock, and after its 409 the page asks again. A verdict is written, waits for that lock's holder, and then checks its cell. It is a query parameter, because a node of 0.3.0 refuses an unknown field.

A verdict whose cell is gone gets 503 and not 404, because it is stored, and shows if the column returns. Its repeat gets 404.

**Cost.** One more ordered change for each verdict, and two for an edit on the page that removes cells.

**A stalled edit.** At first, a verdict did not wait for a lock that can be taken over, so an edit whose node stalled between its count and its write missed it. The verdict now takes that lock, and writes the unchanged table with a greater revision, which outranks the late write. Waiting instead would block every verdict until the node returns. `ReviewStoreTest` pauses the edit before each of its calls.

**Limits.** A node of 0.3.0 does neither check. If a second edit takes the stalled one's lock and writes nothing, a verdict sees no lock, and the stalled edit can still miss it.

**Tests.** `test_edit_asks_about_a_verdict_from_after_its_last_read`, `test_edit_removes_no_more_verdicts_than_its_limit` and `test_verdict_and_a_simultaneous_removal_of_its_cell_do_not_both_succeed`. All failed without the fix.
