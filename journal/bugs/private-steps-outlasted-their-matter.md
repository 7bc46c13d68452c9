# The steps of a private review outlasted the matter whose files they had read

**Found by** the tester of the erasure fixes. After a matter's deletion, the steps' records gave 404, but stayed in the stores and in their person's list.

**Cause.** A step's record is erased with its blob's marker, and a matter's deletion is one purge marker.

**Fix.** A store adds a hash of the file's matter to the record's summary, and erases the record once that matter is purged.

**Rejected.** A marker for each of the matter's files. There can be 50,000, and a merge would apply them to a restored cluster that has continued the matter.

**Cost.** Each deletion of a matter scans the summaries of the people who have private reviews.

**Limit.** Steps that 0.3.0 stored have no such hash, so [a search](released-steps-outlasted-their-document.md) erases them.

**Test.** `test_deletion_of_a_matter_erases_the_steps_of_a_private_review`.
