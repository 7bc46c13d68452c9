# A PDF's amounts left their labels, and wrapped cells their rows

**Symptom.** An invoice read as all labels, then its notes, then all amounts. A wrapped term was split across rows, rows of a statement were joined, and an amount stood in two cells or under another heading. Few had a warning.

**Cause.** Each rule rearranged text on weak evidence, and tags only separated adjacent words.

**Fix.** Evidence is used in order of strength: a grid of rules, then tags, then positions. With only positions, a printed line is one row, as in `pdftotext -layout`.

| Decision | Evidence that it now needs |
|---|---|
| Columns follow each other | No band of lines ends with separate values, and the left side is prose if two lines do |
| Lines form one row | The order of drawing, the spacing or a wrapped sentence, and no cell with two values |
| A value belongs to a heading that it does not overlap | Only one pairing of all adjacent headings and values exists. Otherwise it gets its own column, with a warning. This replaced the fitting of centred headings |
| A text is repeated in several columns | It is a short heading |

**Result.** Exact rows of 480, in 80 generated HTML tables without vertical rules, with random alignments, padding, wrapped and empty cells. The seed was not used during development.

| Producer | 0.2.4, without and with tags | Positions alone | With tags |
|---|---|---|---|
| Chromium | 399, 399 | 465 | 480 |
| LibreOffice | 320, 331 | 380 | 480 |

LibreOffice drops the padding of many of these tables, so that adjacent texts touch. On 96 public and sample PDFs, the table rows of a three-column gazette fell from 57 to 11, and a cloud provider's invoice has every amount beside its label.

**Failed attempts.**

- Joining all lines that interleave in the order of drawing made one row of an invoice's five fields. A cell with digits or colons in two lines now prevents that, unless it is a paragraph.
- One row for each line, without an exception for long lines, doubled the table rows of an article with margin notes, from 171 to 334. With it there are 125.
- Counting a row's tagged cells fails for Chromium, which omits empty ones. Such rows take their columns from positions.

**Limits.** Prose beside a table stays in its printed lines, so a quotation of it spans rows. No tagged contract from Word was available, only forms and reports.

**Tests.** `tests/documents/test_documents_pdf_tables.py`; 19 of its 22 cases failed before.

## Prose beside a table

A first or last column is now read by itself if it is wrapped prose, is drawn apart from the rest, and the rest keeps a label and a value in most lines. So no amount leaves its label.

**Failed attempt.** The first version also took a column of remarks in lower case. Most lines of prose must not end a sentence.

**Scans** have no order of drawing. There, sentences must run on past at least half of the table's rows, whereas remarks start again in each. Its lines must also be full: the tester of the fixes found that the first version took remarks in lower case below a heading. A merged cell of remarks is then read by itself too, which is right. Of 350 scanned pages of generated letters and invoices, no column of remarks left its rows.

**Still open.** The tester then showed such remarks without a heading, so the rule was undone for lines that are all on the baselines of rows. In a scan, such prose, and prose whose lines mostly start with capitals, or that continues in the table's own column, stays in its printed lines. Tests: `test_prose_beside_a_table_is_not_interleaved` and the next.
