# A picture over a scan did not hide its OCR layer

**Cause.** Every picture counted as a part of the scan, so only one of a single colour hid a word.

**Options.** Dropping the words under a later picture would lose a scan that lies over a background picture, or whose scanner stored regions as pictures of their own. Comparing pixels cannot tell such a region from a label. Neither was built.

**Fix.** If a picture is painted over another at a glyph of the layer, the page gets a new OCR, which reads only what is visible.
Stencil masks, and pictures with a 1-bit mask over more than half of the page, are exempt: compressed scans store their text in them.

**Failed attempt.** A new OCR also for a solid picture read a black box as "J". Such a picture still hides its words directly.

**Cost.** OCR can read a pattern as stray letters. Such a page takes the time of OCR, counts towards its 300 pages, and is read only in the installed languages.

**Test.** `test_image_overlay_hides_the_words_of_an_ocr_layer`.
