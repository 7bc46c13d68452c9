# A poor scan lost correct words of its OCR layer

**Cause.** [The verification of a layer](blurred-word-in-an-ocr-layer.md) took each error of Tesseract as evidence against the layer.
On a fax, amounts became `[illegible]`, and a confident misreading replaced "to" by "10" or "lo". Erasing the bounding box of a skewed underline also erased the lower half of the letters.

**Fix.** `DetectPrintedWords` tests windows of 0.75 em for contrast, sharp edges, thin strokes and gaps. A word without digits that passes is kept without Tesseract.
A number is always read, because an edited amount passes too. If it passes, half of its characters may be misread, unless three of four narrow crops contradict it with a confidence of 90.
Rules are erased only after the unchanged pixels fail. No reading replaces a word.

**Results.** Synthetic pages of 24 lines with a correct layer, 271 to 459 words each, of which a sixth are numbers. The thresholds were chosen from the geometry of type, and checked only on these pages. No paper was scanned.

| Scan | Words lost before (numbers) | Of those, replaced | Lost after |
|---|---|---|---|
| 1-bit, 150 dpi, noise | 9 (4) | 2 | 0 |
| Three faxes, 204 by 98 and 196 dpi | 6 (2) | 2 | 0 |
| 1-bit, dark bold type | 1 (1) | 0 | 0 |
| Underlined, skewed by 0.8°, JPEG | 135 (44) | 12 | 0 |
| Seven others: clean, JPEG at 100 and 150 dpi, faint, dotted background | 0 | 0 | 0 |

Of 34 obscured words on a page, a blur, a mosaic, a checkerboard, hatching, noise and a scribble each disclosed 2 to 4 before and after, all of up to three letters.
A 1-bit mosaic with cells of 0.18 em disclosed 4 of 31 before and 10 after, because its cells resemble strokes.
Windows alone passed half-blurred words (15 of 34 disclosed, against 10), so `HasBlurredCharacter` also tests single columns, which restored 10.

Eight JPEG pages of 50 lines took 34.7 s of CPU time before and 9.1 s after, one run each on a loaded host.

**Rejected.** Keeping numbers on the pixel test alone would be faster, but gives the old value of an edited amount. A retyped word without digits has that fault now.

**Tests.** `tests/documents/test_documents_pdf_scans.py`.
