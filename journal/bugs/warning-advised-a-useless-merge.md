# The warning for an archive of 0.3.0 advised a merge that adds nothing

**Found by** the operator's tester, who followed the remedies for [an archive that lacks an edited object](released-archive-lacked-a-table-silently.md).

**How it showed.** A restore of both archives had no version of a synced file. After a restore of the later archive alone, the advised merge of both added no table, and printed "Its earlier version is kept" for each.

**Cause.** Only tables and checklists outlasted an ambiguous marker. A restore writes such a marker if it lacks the object, and the marker is permanent. The second message depends only on the inputs.

**Fix.** [Synced files now outlast it too](released-survivor-erases-a-replaced-file.md). The first warning advises only a restore of both, and the second states its condition. A merge after the restore still adds nothing.

**Rejected.** A restore could omit the markers of blobs that it lacks. All recent markers of a survivor are ambiguous, so a later merge of an archive would then bring back every deleted file, without a warning.

**Cost.** None.

**Test.** `test_survivor_erases_no_replaced_file` covers the rule for synced files. The tester's restore of both archives passes; its merge still lacks the tables.
