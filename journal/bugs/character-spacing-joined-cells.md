# Character spacing joined cells and lost digits

**Found by** the clients' tester, in a public table that macOS wrote.

**Symptom.** The cells "1" and "2,248" read "12,48", without a warning.

**Cause.** Quartz moves to the next cell with the operator `Tc`, and cancels it between the other glyphs. Poppler includes it in a glyph's advance, so cells touched, and equal digits counted as overprinted copies.

**Fix.** A spacing that is cancelled within its text object or after a single pair, or exceeds 1.5 times the font size, is removed from the advances. Removing every spacing was rejected, because it would divide letter-spaced words.

**Limits.** A smaller spacing that is never cancelled is letter spacing, except between digits on a page that has the other kind: the cells 1, 3 and 5 otherwise read "135".

**Tests.** The tests of character spacing in `tests/documents/test_documents_pdf_layout.py`.
