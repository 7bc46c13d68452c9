# One lost result file blocks its table (open)

**Found by** the operator's tester. Three of seven disks were emptied, and the backup was merged. 6 of 25 tables then gave 500, although the backup had them whole. The message advises the merge, or a deletion of the file, which gives 404. A restore from the backup and the nodes' directories worked.

**Cause.** A verdict from after the backup had kept its manifest and lost its part. A table's read fails if any of its result files does.

**Why it is open.** Skipping the file would show an outdated verdict as current, without a sign of it in the reply or an export. Deleting it at `doctor --accept-loss` would be permanent, and a merged result file stands for eight earlier ones, whose markers stop the backup's copies. Neither was built.

**Test.** The expected failure `test_table_with_a_lost_verdict_has_the_archived_ones`.
