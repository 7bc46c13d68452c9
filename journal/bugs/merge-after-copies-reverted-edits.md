# A merge after a start from copies reverts the edits since that start (open)

**Found by** the operator's tester; it was one of [three merges with a wrong order](merges-with-a-wrong-order.md).

**How it showed.** All nodes started from copies of their directories, and people worked on. The merge of a later archive of the originals reverted their checklists, tables, verdicts and file attributes.

**Cause.** Edits are ordered by restore version and revision. The copies have the same restore version, and counted revisions again from their own value.

| Option | Result |
|---|---|
| A restore version for each epoch | The other epoch can return and prevail, and every move of all directories would refuse merges and cap versions as a restore does |
| Revisions from the wall clock in milliseconds | Release 0.3.0 reads 32 bits |
| The epoch's start in seconds | It needs a new entry from the catch-up, a right clock, and fewer than one edit a second |
| Each epoch's revisions start at its number times 2^24 | Built, and reverted |

**Failed attempt.** The allocator started each epoch at its number times 2^24. That kept checklists, tables, verdicts and attributes in this history, also beside a node of 0.3.0. Its tester then found that epochs are not in the order of time:

- Copies ran by mistake and got one edit. The originals returned, got five, and merged the copies' archive, which reverted all five. The greater count had won before, so this was a regression of the same kind as the bug.
- The fix had no effect if the originals had moved after the copy, or if the cluster was restored from one that had ever moved.

Only the wall clock orders both histories, and 32 bits of it would need fewer than about four edits a second.

**Also open.** Registry entries are ordered by cluster time, which the copies set back: in one run a merge undid a member's removal. A merged deletion of a matter or a person covers the newer files.

**Cost.** None remains.

**Tests.** The expected failures `test_edit_after_a_start_from_copies_prevails_in_a_merge` and `test_file_after_a_start_from_copies_outlasts_a_merged_deletion`.
