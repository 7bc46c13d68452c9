# A PDF's column of numbers was taken for line numbers

**Found by** the testers of the document fixes, with Chromium's prints of tables without rules.

**Symptom.** Clause numbers, years or days at the margin vanished without a warning: beside full lines of lower-case text, and in a list from 1 to 20 or more with empty rows.

**Cause.** A full line before a lower-case word counted as wrapped prose, and many numbers without text counted as pleading paper. A list has both.

**Fix.** Line numbers need positive evidence. Either a sentence starts in one line and ends in a later one, or the numbers are drawn as one column and count
20 lines or more from the first. A table is drawn row by row. Numbers beside empty lines also need such a sentence, text off their baselines, or a numbered previous page.
A wrapped line counts only if the line before it has a number too. Each removal gets a warning. A first version required a lower-case start of each continued line, and missed "90 days".

**Cost and limits.** A first page of pleading paper with only headings keeps its numbers. Twenty unpunctuated full lines whose numbers from 1 are drawn as one column
have the drawing of numbered lines, and have [their own fix](numbers-beside-full-lines.md).

**Tests.** `tests/documents/test_documents_appearance.py` and `tests/documents/test_documents_visible_text.py`. Of 200 generated tables that Chromium printed, none loses a word or number that `pdftotext` has; 0.2.1 lost 92 in 6 of the 40 files.
