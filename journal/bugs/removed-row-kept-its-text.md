# A table's steps kept the whole text of a removed row

**Found by** the clients' tester. A private file was attached to a matter's table, and its row removed. Every member could still read it in the steps' records, which never expire.

**Cause.** Only a stored file's steps had a link to their document.

**Fix.** Each attached document gets a random tag, which its steps have in place of a blob's ID. The row's removal writes that tag's marker, which erases them and refuses later ones. A run that is under way skips the row. The definition keeps the tags of its latest removal, so that a repeat after a failure writes the markers too.

**Rejected.** Deleting the `response_ids` of the results: it misses unfinished cells and running steps, and takes one change for each step. A tag that derives from the document: the row could never be added again.

**Wrong guess.** That a step with a deleted tag gets 404. It got a retryable error after its prefill, so the run repeated it forever. The run now checks the marker before each attempt.

**What the tester of this fix found.** A merge can add the marker of a row that this cluster has kept. Its later steps then had no tag, and outlasted its removal. They now have the tag with this cluster's restore version, which a removal marks too.

**Cost.** A table's definition and its steps' records have a tag for each attached document. Each removal adds markers to the registry, and a run checks them before each attempt.

**Limit.** A row that 0.3.0 added has no tag, and neither has one in a table that a node of 0.3.0 has edited or run. [A search](released-steps-outlasted-their-document.md) erases their steps.

**Tests.** `tests/reviews/test_removed_rows.py`.
