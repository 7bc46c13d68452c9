# The steps that 0.3.0 stored outlasted their file or row

**Found by** the testers of the erasure fixes. After an upgrade, the deletion of a file left the records of its steps in the stores, and readable if they had a section of it. A removed row's steps kept its whole text.

**Cause.** A marker erases a step by a key in its record, which 0.3.0 did not write.

**Fix.** A node lists an owner's records after it has deleted one of their files or rows, and those of all owners every 6 hours. It deletes each step without a key whose document is gone. The result that lists a step names its document. A failed cell and an interrupted run list none, so such a step is attributed by its context tags, or by the hash of the document in its prompt.

**What keeps other steps.** A file counts as deleted only if the complete table of each possible owner lacks it, so a lost membership erases nothing. The periodic search deletes only what the previous one has found too, because a merge can add a step before its file.

**What the tester of this fix found.** An edit through a node of 0.3.0 drops the tags of a table's rows, and the search skipped their tagged steps. It now includes each step whose tag no row has. The first version also attributed a step by its document's name, so that it could include parts. That erased the records which `keep_records=true` had kept of another document with the same name.

**Rejected.** A search within the deletion: a sync would list the matter's records for each file. Deleting every step that no current row accounts for: that includes the steps which `keep_records=true` has kept of an earlier review with the same ID.

**Cost.** One list of an owner's records after their deletions, if they have a review, for at most a fifth of a thread's time. One list of all records by each node every 6 hours. Neither was measured.

**Limits.** A step that no result lists stays if it has only a part of its document. So does that of an attached row without any cell, if 0.3.0 removed the row or the node stopped before its search.

**Still open.** The review of a killed `ask` of 0.3.0 has the ID format and the fields of one that a program has stored to keep, so nothing can expire it.

**Tests.** `tests/reviews/test_released_steps.py`.
