# Logos and colours gave most files a warning

**Symptom.** 70 of 95 ordinary files had a warning: 42 about small pictures, and 8 about colours, none of which was a redline. A Word file's picture without text gave "The file has no text".

**Fix.** Each warning needs a sign that the meaning can change. The counts are for 96 other PDFs, mostly the difficult test files of pdfplumber and invoice2data. Those with any warning fell from 62 to 47.

| Warning | Now given for | Files before | After |
|---|---|---|---|
| Small pictures | Icons in a line of text. OCR reads up to ten larger ones outside the letterhead | 20 | 8 |
| Colour | Red words within a sentence, or a coloured replacement | 7 | 0 |
| Merged cells | An empty cell below a full row of headings, except in a subheading or a total | 26 | 16 |

OCR of up to six words without a digit, as in a logo, gives no warning. The XML inside an electronic invoice is only named.

**Failed attempt.** OCR read a signature as "ee ey dif 2". An uncertain result for a page's small pictures is discarded.

**Cost.** A page with a signature takes 1 to 2 s of OCR. Handwriting in a small picture has no warning. Red sentences and unsigned red numbers [got theirs back](losses-after-pdf-rendering.md) after these counts were taken.

**Tests.** `tests/documents/test_documents_warnings.py`; 15 of its 17 cases failed before.
