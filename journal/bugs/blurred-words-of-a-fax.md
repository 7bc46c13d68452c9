# Blurred words of a fax were disclosed, or cost the page its OCR layer

**Cause.** At 1 bit, a strong blur becomes blank paper. With 4% of its words on blank paper, a layer counted as misaligned, and a new OCR misread the fax.
A weaker blur leaves specks, which passed [the test for thin and sharp strokes](poor-scan-lost-words.md). Words without ASCII letters were not tested.

**Fix.**

1. The layer stays if Tesseract reads over two thirds of the words next to the blank ones at their positions.
2. Only printed neighbours count, and a printed word needs 55% of the page's usual darkness.
3. A word of any script is illegible if its edges are soft, and below a third of the page's usual edge.

**Results.** One synthetic fax with 176 legible and 40 blurred words. The thresholds are first guesses, checked only on synthetic pages. Steps 2 and 3 were measured together.

| Blur radius at 200 dpi | Before | Step 1 | All steps |
|---|---|---|---|
| 3 pixels | 40 disclosed | 40 disclosed | 2 disclosed |
| 4 pixels | 32 lost | 32 lost | 0 lost or disclosed |
| 6, 8 and 12 pixels | 17 lost | 0 lost | 0 lost or disclosed |

**Tests.** `test_fax_with_many_blurred_words_keeps_only_its_legible_words`, `test_only_the_blurred_occurrence_of_a_non_ascii_word_is_omitted`.
