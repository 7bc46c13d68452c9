# A right-to-left line with mostly Latin letters was read from the left

**Found by** a tester.

**Symptom.** In a PDF, the Hebrew words around a Latin name were swapped, without a warning.

**Cause.** A line had the direction of most of its letters. An English line between two Hebrew words has the same glyphs.

**Fix.** LibreOffice draws a line's runs in logical order, so `MarkRightToLeftPhrases` takes runs that are drawn from the right as evidence. Chromium draws them from the left in any paragraph.

**Results.** Paragraphs that read as typed, in 24 generated files with random Hebrew, Arabic and English words, ragged and justified, in prose and in tables:

| Producer | Right to left, of 224: before | After | Left to right, of 160: before | After |
|---|---|---|---|---|
| LibreOffice | 166 | 196 | 145 | 145 |
| Chromium | 187 | 187 | 146 | 146 |

No right paragraph became wrong. Of 8 written lines with a name or an address on a Hebrew page, 6 are now right from LibreOffice, and none was before. Word's own PDFs were not available.

**Rejected.** The page's direction alone would reverse the English lines of a bilingual contract. Right-to-left words at both ends would reverse an English line between two of them.

**Failed attempt.** A line with a right-to-left word at the right margin of a Hebrew page was read from the right too. That repaired 6 of those 8 lines from Chromium, but the tester of the fix showed that it reversed right-aligned English lines. The rule was removed.

**Still open.** A browser's line; a line from OCR; and a left-to-right line with mostly Hebrew letters. A number between a Latin and a Hebrew word can be read on the wrong side of the Latin words: both orders have the same glyphs.

**Cost.** None known.

**Tests.** The last three in `tests/documents/test_documents_pdf_direction.py`, and an expected failure in `tests/known_bugs/test_known_documents.py`.
