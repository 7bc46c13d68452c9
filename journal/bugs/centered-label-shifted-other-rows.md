# One centred label gave other labels the wrong amounts

**Found by** the tester of the last repairs, before the release.

**Symptom.** In a ruled table with one centred label, a later row read `Rent | Per month` and `Service charge | $700`. A single label below a column heading moved up to that heading too. 0.3.0 reads both right.

**Cause.** [The fix for centred labels](values-preceded-their-label.md) moved a label whenever another row suggested its alignment. Alignment belongs to a cell, and a moved label claims the line that it lands on.

**Fix.** The order of drawing and the rules now only find candidates, and one function decides:

| The label | Result |
|---|---|
| Is on no value's baseline, or wraps before lower-case words | It moves up |
| Is beside amounts that start with an amount, or beside one paragraph | One row, with all values in one cell |
| Is one line beside text, or has the alignment of the page's other labels | The same |
| Otherwise | The printed lines, as in 0.3.0, with a warning |

One cell is what the Word file gives for both readings, so wrong evidence no longer makes a false pair. Values in several columns keep their lines.
The corpus also showed that a full grid was divided above a centred label if it had two columns of amounts, in 0.3.0 too. That is fixed.

**Result.** 900 generated tables from LibreOffice and ReportLab, with random alignments by row, rules, spacing, widths, wrapped labels and one or two columns of values. The seed was not used for the rules.
A table is right if each value follows its own label, and is on that label's line where the author typed it so.

| Tables | Count | 0.3.0 | Before | After | Right in 0.3.0, and wrong before and after |
|---|---|---|---|---|---|
| Several values for a label | 303 | 184 | 259 | 275 | 0 and 0 |
| Labels below a heading | 314 | 217 | 126 | 217 | 91 and 0 |
| Both | 283 | 160 | 134 | 208 | 47 and 0 |

Most of the others are grids whose cells have several typed lines, which read as one row, as in the Word file. Of 32 sample and public files, one changed, in a chart's legend.

**Failed attempt.** The first version moved a chart's axis label onto the one above it, which read "21". A label no longer moves onto other text.

**Cost.** Thirteen tables that were right before now read as in 0.3.0. A correct table with labels below a heading has the warning.

**Still open.** A heading can share its label's cell, as in `| Rent | Per month $700 |`, which 0.3.0 gives too. A new test requires only the amount on the label's line. Its reviewer found that weaker than the expected failure, which requires the heading before the label, so both stay.

**Tests.** `test_centered_label_of_another_row_separates_no_label_from_its_amount` and its neighbours in `tests/documents/test_documents_pdf_rows.py`.

## Rules of another column moved a clause number

**Found by** the fixer of comparisons, with `test_every_clause_and_row_is_read_exactly`, which I had not run. On a page of two columns, "16." moved into clause 15.

**Cause.** A band spanned the page, although its rules belonged to a table in the other column. The earlier code had that fault for centred labels, in 3 of 60 generated contracts.

**Fix.** A label must be below its band's rule, and a clause number on a line of text never moves. All 60 contracts read exactly.

## Scans without rules

A value above its centred label followed the previous label there, without a warning. If every label is at the middle of its values, each row's last line follows from its first.
A scan's table is now divided so if that uses all its lines, two labels are lowered, and one is alone on its line. A label of several lines, or a heading without a label, prevents it.

**Test.** `test_values_follow_their_labels_in_a_scan_without_rules`.

## Rows beside a merged label became one

**Found by** a second corpus: 440 tables from Chromium, with merged labels, wrapped headings, totals and letterheads. In 2, which 0.3.0 reads right, three rows beside a centred "Part A" became one.

**Cause.** Only a gap of 2 em counted as a gutter between values. My first guess, the rule for grids, was wrong; that rule now also requires the order of drawing of one row.

**Fix.** The usual gutter of 0.7 em counts. A label that is drawn before several rows spans them, and moves up. One beside "plus VAT" takes the only amount above it.

**Result.** Each label has its amounts on its line in 318 of those tables with 0.3.0, and in 328 now, which include the 318. Of 200 scans of the first corpus, 0.3.0 reads 125 right, the earlier code 124 and this 166, which include the 125.

**Tests.** `test_rows_beside_a_merged_label_stay_apart_despite_narrow_gutters` and the next.

## A label took the subtotal above it

**Found by** the tester of this fix. Accounts with a rule, a subtotal without a label and then "Tax $48" read `| Tax | $480 $48 |`. Neither corpus had such rows.

**Cause.** Two rules alone made a band one row, and any column of amounts counted as the values of one label.

**Fix.** A label beside an amount stays there, unless it is drawn before the lines above it or is centred like the page's other labels. In a scan, one at the bottom of its band never moves: a wrapped label, or one beside "nil", still took the subtotal. A label of several lines takes amounts only if it is two adjacent lines.

**Cost.** Of the 200 scans, 138 are right instead of 166, still including all of 0.3.0's.

**Test.** `test_label_below_a_subtotal_keeps_its_amount`.
