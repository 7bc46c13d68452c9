# Current red amounts were marked as deleted

**Found by** the tester of the document fixes, before their release, in Word files, HTML and PDF.

**Symptom.** An overdue 1,250 in red, a tab before a paid 3,400 in green, read `[deleted: 1,250]`. So did amounts before a line break, a comma or another cell, and the 3 of "3/5". In a PDF, a red "$19" before a green ".99" was split as "$19.9 9".

**Cause.** Any two adjacent runs of digits and punctuation counted as a replacement, and the readers reported no tab, break or gap between them.

**Fix.** Both must be whole numbers of one unit that touch, or that stand for one word of a sentence with one space between them. Each reader reports a gap, and a PDF's word is split only where its glyphs change colour.

**Cost.** A replacement with a space after a label, such as "Rent: 500 600", has only the colour warning.

**Tests.** The three tests of red numbers in `tests/documents/test_documents_ordinary_files.py`.
