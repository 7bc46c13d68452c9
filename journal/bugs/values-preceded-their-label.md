# A PDF's values read under the previous row's label

**Found by** the comparisons tester.

**Symptom.** In a table without vertical rules, with centred labels and several paragraphs in each value cell, the first value of each row preceded its label. There was no warning.

**Cause.** Lines were read by baseline. A centred label moved up only if it was within 0.9 em of the lines beside it. That same rule also moved a centred value up across a row's border, into the previous row.

**Fix.** `RaiseRowLabels` moves a label to its row's first line on either of two kinds of evidence. The producer draws the label, and then moves up to the column beside it.
Or two horizontal rules enclose the row, and the label is centred between them; a scan has only that. A centred value stays within the lines that are drawn on the same side of it.

**Result.** Of 150 generated Word tables that LibreOffice exported, with random alignment, spacing, rules and wrapping, 89 had a value under another label before, and 1 after. That seed was not used for development; a further rule, for a label that wraps before a lower-case word, came after it.
Of 94 public and sample files, 9 changed: three copies of one report now have their notes beside the right labels, and the others differ in charts, equations and page furniture.

**Failed attempts.**

- Raising every label beside shared baselines would pair the labels of a table that is drawn by columns with its heading. Labels of several lines stay if each has a value at the same offset, below a short line.
- A single pair of rules took a left-aligned heading between two centred ones for a label. An adjacent band must have columns too.
- The first test gave its value column too little width, and failed on wrapped values that were in the right rows.

**Limits.** A scan without rules has neither kind of evidence. Without rules, a capitalised label of several lines on the baselines of values has the drawing of several rows.

**Tests.** `tests/documents/test_documents_pdf_rows.py`.

## The fix moved labels up to a column heading

**Found by** the clients tester, before the release.

**Symptom.** A signature block read `Name: | For and on behalf of Acme Ltd` and `Title: | Jane Roe`, which 0.3.0 reads right. In a ruled table, a label of two lines still followed its first value.

**Cause.** Labels counted as separate rows only below a heading of up to three words, if each had a value and the last was capitalised. The same test applied between rules.

**Fix.** Lines on the baselines of values are separate rows, whatever the heading. They are one label if each wraps, for lack of width, before a lower-case word, or if a label of their ruled table has the same alignment and has moved. At the bottom, two labels of the page must have moved. Lines that end with colons never are.
A single label on the last value's baseline moves only after another row, or next to another such label.

**Result.** Generated Word tables, exported by LibreOffice, with a seed that was not used for the rules. Of 80 with labels below a heading, 0.3.0 reads 67 as printed, the first fix 10, and this one 60; in the other 7, a single label moved up to its heading. Of 120 with labels at the middle or bottom of their rows, they read 29, 119 and 103 right.

**Failed attempt.** The first draft merged two labels of which one had no value, took the second word of the previous label for a value, and let one label below a heading show a table's alignment. Generated tables showed all three. Requiring two such labels between rules failed `test_values_follow_a_label_of_one_or_two_lines`, whose first row has no rule above it.

**Cost.** Without rules, a wrapped label in capitals on the baselines of values reads as in 0.3.0. So does a label at the bottom of a table's first row, unless the next row has one too. A single label below a heading in a later row has the drawing of a label at the bottom of its row, so the heading becomes its first value.

## Scans

**A title page became a table.** "Between:" and "Dated:" at the left, between centred lines, passed for centred labels and moved above the wrong names. Lines of text with one centre are no longer values.

**A warning for the rest.** A scan's table gets one if a line without a label is as near to the label below it as to the line above. Text above a label at the bottom of a ruled row no longer counts as a subtotal.

**Failed attempt.** Rows were delimited by a wider line pitch, for labels of any alignment. Of 488 scanned tables, only 5 more became right. A table with labels at the top became wrong, as did two with remarks, and another title page became a table: OCR's baselines vary by as much as a row's padding. It was undone.

**Cost.** A scan with subtotals, or with values of several lines and no padding, gets the warning although it is read right.

**Tests.** `test_scanned_title_page_keeps_its_lines`; the expected failure `test_amount_above_its_label_in_a_scan_follows_it`.
