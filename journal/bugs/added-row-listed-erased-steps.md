# A row that was added again listed erased steps

**Found by** the tester of [the erasure of a removed row](removed-row-kept-its-text.md), whose regression it is. The row got its earlier cells back, and their `response_ids` gave 404.

**Cause.** A cell's ID is a hash of its document and column, and results outlast their row.

**Fix.** An attached row stores the revision at which it was added, and so do its cells. A cell with a lower one is omitted, so the next run fills it. A cell of 0.3.0 has none, and is omitted if the table had cells of that document when the row was added. Verdicts return, as before.

**Rejected.** Another ID for the row: a node of 0.3.0 computes the hash. Omitting every cell without a revision: the run of a 0.3.0 node would then fill nothing.

**Cost.** An edit that adds an attached row reads the table's results once more.

**Tests.** `test_row_that_is_added_again_has_readable_steps` and `test_row_that_is_added_again_is_read_again`.
