# Narrow PDF cells were read as one cell or one number

**Found by** the testers of the document fixes, in Chromium's prints of tables with default styles.

**Symptom.** The cells 2, 3, 4 and 5 read "2345", and "300" and "400" read as one cell in both columns, without a warning.

**Cause.** Only the width of a gap counted, and a cell's padding can be as narrow as a word space or letter spacing.

**Fix.** The file has further evidence. Its tags name each word's cell. Without tags, a word space is a character, a letter-spaced word is one text object, and each cell is another.
Two rows with aligned text objects and no space characters between them establish gutters, which extend to the rows around them. In a ruled table, a column boundary between two numbers divides them.
Digits that none of this decides get a warning: a lone row of separate text objects stays separate, and the others are joined.

**Failed attempts.** Marking only pairs of aligned rows left a row with an empty cell undivided, in the wrong column. Padded inline code before a comma became a table, so a punctuation mark starts no cell.

**Result.** Exact rows of generated tables: 935 of 947 from Chromium (398 in 0.2.2), and 494 of 495 from LibreOffice (191). No table has fewer exact rows.

**Cost and limits.** More rows have the tokens of a table. A table without tags or rules stays lines of words if its producer writes no space characters, or one text object for a page.

**Tests.** The tests of digits and narrow cells in `tests/documents/test_documents_pdf_cells.py`.
