# An OCR layer disclosed patterned, half-blurred and retyped words

**Found by** the review of the known issues.

**Symptom.** The layer gave the old text of a word that was retyped in the scan, and of a Greek or Cyrillic word under a pattern, a mosaic or a partial blur. A Greek fax with many erased words lost its whole layer to an English OCR, and was refused as illegible.

**Cause.** A word without digits that looked like print was never read. A word of another script was omitted only if all of it was blurred. Only Latin words could show that a layer was aligned.

**Fix.**

- Every Latin word is recognized. It is `[illegible]` if two crops confidently agree on another word. A similar reading counts only if both are English words, so "Lessee" contradicts "Lessor" but not "Lessce".
- A gray area of a letter's size makes a word of any script illegible. So does ink without gaps, unless OCR confirms the word in a narrow crop; a wide crop had found "the" in its neighbours.
- A word with 1.5 times the page's usual ink is verified by OCR, as a scribble needs.
- A layer of another script is aligned if most of its words start and end at blank paper.

**Results.** Disclosed words of 20 on a synthetic page of 260, with a text that was not used for the thresholds. No paper was scanned.

| Cover | Latin, before | After | Greek, before | After |
|---|---|---|---|---|
| Half blur | 7 | 1 | 20 | 0 |
| Gray mosaic | 1 | 0 | 16 | 1 |
| Noise, checkerboard, hatching (60 words) | 2 | 1 | 60 | 2 |
| Scribble | 12 | 0 | 20 | 20 |
| Fine 1-bit mosaic | 5 | 5 | 20 | 20 |
| Retyped: clean, JPEG, fax | 17, 17, 17 | 1, 3, 7 | | |

No legible word was lost on 45 pages: regular, bold and mixed type, as fax, JPEG, skewed and underlined, offset, dotted, shaded, gray and noisy scans.

**Failed attempts.** A gray area of 14 samples' height took 6 gray bold words for blurs; it needs 20. Neither the ink test nor the gap test separates a Greek scribble or fine mosaic from bold print, as the table shows.
Omitting each printed word that Tesseract cannot read would find the Latin mosaic, but would lose handwriting that the scanner read. It was not built. That is already the price for numbers, where an unreadable one can be an edited one.

**Cost.** Those 66 pages took 83 s of CPU time instead of 41 s, one run each on a loaded host.

**Tests.** `test_obscured_word_of_another_script_is_omitted` and the two tests after it, in `tests/documents/test_documents_pdf_scans.py`.

## The fix omitted white text on a dark band

**Found by** the clients tester, before the release.

**Symptom.** Words of a white heading on a black or gray band became `[illegible]` in an unaltered scan. 0.3.0 keeps them.

**Cause.** The tests for a gray area and for a pattern assumed dark ink on light paper, so they measured the band as ink.

**Fix.** Both tests use the negative of a word if most of that negative has the strokes of letters. Inverting every dark area was rejected: a black cover would then look like blank paper.

**Tests.** `test_heading_on_a_band_is_kept` and `test_blurred_heading_on_a_dark_band_is_omitted`.

## Mosaics and scribbles

**Cause.** Both have the ink share and the stroke width of bold print, which were the only measures.

**Fix.** A mosaic's edges lie on a square grid: their Fourier coherence is at least 0.7 in both directions, at one period of 1.2 points or more. A scribble is one connected stroke across a word
whose script prints letters apart, with more ink than the page's print. Such a word is omitted unless OCR confirms it.

Disclosed words on synthetic pages in three fonts with bold and italic words, clean and as JPEG. The seed was not used for the thresholds.

| Cover | Greek and Russian | Before | After | Latin | Before | After |
|---|---|---|---|---|---|---|
| 1-bit mosaic of 4, 5 or 7 pixels | 143 | 123 | 0 | 72 | 25 | 2 |
| Thin zigzag | 48 | 39 | 6 | 24 | 15 | 12 |
| Loops | 48 | 10 | 2 | 24 | 8 | 5 |

**Cost.** None of 4,302 legible words was lost on clean, fax, JPEG, 100 dpi and dark scans. With the development seed, 3 of 4,310 were. On pages with dotted shading, 6 more of 5,173 were lost.

**Failed attempts.** Ignoring the rows near the baseline, so that serifs connect no letters, also cut a zigzag into pieces: 23 of 48 words stayed, and 3 with those rows. Without the negative of a dark band, a white heading was one stroke.
An underline was one too, which lost 209 of 5,262 words on pages with underlines. Horizontal runs of 1 em are now removed first, and 1 is lost.

**Still open.** Arabic and Indic letters are connected in print. A Latin word stays if OCR still finds two thirds of its letters.

**Test.** `test_word_under_a_fine_mosaic_or_a_scribble_is_omitted`.

## A number that Tesseract cannot read

**Failed attempt.** With the tests for mosaics and scribbles, a printed number was kept unless OCR confidently read another. The expected failure and all other tests passed.
But of 108 numbers under a thin zigzag, 41 were then disclosed instead of 6, and of 36 edited ones on a fax, 5 instead of none. It was undone.

## Short words and thin scribbles

**Cause.** OCR confirmed a suspect word if it found two thirds of its letters. It finds that many under a thin scribble, and two of three in a neighbour.

**Fix.** A patterned or scribbled word, and a word of up to three letters that does not look like print, need all their letters.

Synthetic pages in three fonts have 360 Latin names under a zigzag, loops, a mosaic, noise or a half blur; 240 have two or three letters. Other pages have 4,212 legible words: clean, JPEG, fax, 100 dpi, dark, dotted and underlined. Each row is one run.

| Rule | Disclosed | Legible words lost |
|---|---|---|
| Before | 29 | 7 |
| All letters of a patterned word | 19 | 8 |
| That, and scribbles across two letters or 80% of a word | 18 | Not run on all pages |
| That first rule, and only narrow crops for short words | 10 | 19 |
| **That first rule, and all letters of short words** | 8 | 8 |
| All three | 7 | 19 |
| Another seed: before; **after** | 23; 2 | 2; 3 |

**Failed attempts.** Without wide crops, Tesseract does not read short words of a dark scan. The looser test for scribbles gained one word. A first regression test with sparse noise over "Ann" failed with the fix too, and a scribble replaced it.

**Still open.** The remaining words, and scribbles in Arabic and Indic scripts, which this does not touch.

**Test.** `test_scribbled_word_that_ocr_reads_only_in_part_is_omitted`.

## Retyped words of two letters

**Failed attempt.** Comparing readings of two letters lost no further legible word of 4,212, but "Al" still stayed under a retyped "Ed". It was undone.

## Retyped words of other scripts

**Cause.** Readings were compared by their ASCII letters, even with a further OCR language installed.

**Fix.** A word of the Russian, Greek or Hebrew alphabet is `[illegible]` if two crops confidently agree on a word of the same alphabet in which over half of its letters differ. With English as the only language, nothing changes.

**Results.** With Debian's `rus`, `ell` and `heb` data, on synthetic pages in four fonts: clean, JPEG, fax, and with an offset layer. Of 105 retyped words in those languages, 54 are omitted, and none was before. None of 2,940 legible words was lost, half of them Ukrainian, Kazakh and Serbian.

**Failed attempt.** Comparing every Cyrillic word lost 9 of 2,940 legible words, 8 of them Kazakh: the Russian model confidently replaces letters that it lacks.

**Not built.** An English reading cannot contradict such a word, since "сорок" has the shape of "copok".

**Still open.** Any script without its language, other alphabets, and readings that are uncertain or similar.

**Cost.** With a further language, each such word is recognized, as Latin ones are.

**Tests.** `PdfOcrLayerTest`, with a mock recognizer. No test in the suite runs a further language.
