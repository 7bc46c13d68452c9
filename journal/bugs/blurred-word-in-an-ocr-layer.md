# An OCR layer disclosed a blurred word

**Cause.** A word of the layer counted as visible unless its pixels had one colour. A blur, a mosaic or a pattern, in the scan or in a 1-bit mask over it, has several.

**Options.**

| Option | Result |
|---|---|
| Ignore the layer, and run OCR on the page | Not built. It refuses searchable scans of over 300 pages, and loses languages that are not installed |
| Thresholds of sharpness and ink density | Not built. Each kind of pattern needs its own, and there were no real scans to fit them on |
| Recognize each word of the layer in its own box | Chosen. It measures legibility itself, and keeps the layer's spelling |

**Fix.** Tesseract reads the word's box, with up to four margins, because a layer's positions are approximate. A word with a digit must match exactly. Another may differ in a third of its letters, at most two.
An unconfirmed word becomes `[illegible]`, or the new reading if that is confident and the word has no digit. The page has no new warning.

**Cost.** One synthetic page of 747 words in 10-point Times, on one core, one run each:

| Scan | Words changed | Before | After |
|---|---|---|---|
| Clean, 200 dpi | 0 | 0.05 s | 2.8 s |
| 1-bit, 200 dpi | 0 | 0.06 s | 3.4 s |
| Noise and JPEG quality 35, at 150 and 100 dpi | 0 | 0.04 s | 2.9 s and 3.6 s |
| Skewed by 0.25°, with the layer 2 points off | 0 | 0.05 s | 3.8 s |

A word that the scanner's OCR read and Tesseract cannot, such as handwriting, is lost. Words of other scripts are not verified.
Faxes and underlined text lost words too, so [a pixel test now precedes recognition](poor-scan-lost-words.md).

**Tests.** `test_illegible_word_of_a_scan_is_omitted_from_its_ocr_layer`, `test_patterned_stencil_mask_hides_the_words_of_an_ocr_layer`.
