# A PDF's label beside several columns stayed below its first values

**Found by** the tester of the previous fix ([values-preceded-their-label.md](values-preceded-their-label.md)), which caused it.

**Symptom.** In a table with two or more columns of values, a label at the middle or bottom of its row followed its first values, mostly with a warning.

**Cause.** The tests for a heading read only the last phrase of each line, so a column of text after the amounts hid them. A label beside several columns was never joined with its values. A first row did not count as part of a table, and a row ended at a cell that was taller than its first value.

**Fix.** Each column is tested for a heading by itself. A label that is drawn before its values, next to another row, is joined with them unless a column has a heading above an amount. The row includes a taller cell that has the label's alignment. In a grid, a row of text needs no amount to stay whole.

**Result.** 1,500 generated tables from ReportLab, LibreOffice and Chromium: cells of 1 to 4 lines in 1 to 3 columns, inner headings, subtotals and merged labels, with three alignments and three kinds of rules. The seed was not used for the rules.

| Tables with a value under another label | Before | After |
|---|---|---|
| All | 158 | 55 |
| Without a warning | 20 | 2 |
| Of those that were right before the previous fix | 61 | 3 |

No table that was right became wrong.

**Failed attempt.** Taller cells were first accepted outside tables too. In 700 generated letters and invoices, "Bill to" then moved above the name, beside the invoice's reference.

**Cost.** A heading above a column of text joins its value's cell, as it does in the Word file.

**Test.** `test_values_of_several_columns_follow_their_label`.
