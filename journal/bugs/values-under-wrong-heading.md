# A PDF's values stood under the wrong heading

**Found by** the clients' tester, with a browser's default alignment in a table without vertical rules.

**Symptom.** Each value was under the previous heading, without a warning.

**Cause.** A heading that overlapped no value was joined to the values at its right. A centred heading can have them at its left.

**Fix.** If every row has a text in each column, their order decides. Otherwise the edge of one column and the centres of the headings give all cell edges, which count only if every column of values is aligned in them.

**Failed attempt.** Pairing each heading with an adjacent column gave 347 exact rows of 600, and shifted tables with an empty column.

**Result.** In 150 generated tables of mixed alignments, 232 of 600 rows were exact, and now over 550 are. No table has fewer.

**Limits.** With both an empty column and a heading that overlaps no value, a value could still be under another heading, so [pairing](pdf-amounts-left-their-labels.md) replaced this fix.

**Failed attempt.** Taking the columns from the tags of a PDF does not help a file without tags: the test with an empty column still failed.

**Test.** `test_value_is_under_a_heading_that_it_does_not_overlap`.
