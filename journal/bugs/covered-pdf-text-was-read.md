# Covered PDF text was read as current

**Symptom.** Text under a rounded or tilted box, a marker's strokes, a black highlight or a masked picture reached the model, mostly without a warning. So did text in the colour of the shape or picture behind it.

**Cause.** The reader modelled paint itself: only an upright rectangle or an unmasked picture in the normal blend mode was opaque.

**Fix.** Poppler's Splash renders each page with and without text, at 96 dpi and at most 8 million pixels. A glyph is visible if at least 6 of its 15 sample points differ. The same rendering decides whether a line is visible.

| Option | Result |
|---|---|
| A rule for each further shape | Leaves the next shape, blend mode or mask. Not built |
| Compare the box of each real glyph | A replacement on a white box, or a label on a black one, changes the box of the text below it. A full stop changes about one pixel, and a font that is not installed none. Not built |
| Render each glyph as a solid quadrilateral, and overlapping glyphs in separate passes (chosen) | Needs no font, so all nodes agree. Of 96 public and sample PDFs, five lost text. Four are copies of a page on which a magnifier does cover it. One has charts with white labels on near white, and text over a picture of the same text |

An OCR layer paints nothing. [Its words need another check](losses-after-pdf-rendering.md).

**Wrong guess.** Splash's stroke adjustment also moves the edges of filled rectangles, which dropped every fifth letter until it was turned off for the quadrilaterals.

**Cost.** The 397 pages of Valgrind's manual took 1.1 s. With rendering they took 11.0 s of CPU time, and 7.9 s once freed bitmaps stayed in the heap, on a loaded machine. Up to four threads share the pages.
Skipping the check after a time budget would disclose text, so a slow file reports progress as OCR does, and is refused after 300 s.

**Limits.** A font with blank glyphs counted as visible, until [a later fix](blank-glyphs-were-read.md).

**Tests.** `tests/documents/test_documents_pdf_visibility.py`; 17 of its first 29 cases failed before.
