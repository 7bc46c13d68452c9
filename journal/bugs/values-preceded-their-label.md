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

**Limits.** A scan without rules has neither kind of evidence. A capitalised label of several lines, on the baselines of short values, has the drawing of several rows.

**Tests.** `tests/documents/test_documents_pdf_rows.py`.
