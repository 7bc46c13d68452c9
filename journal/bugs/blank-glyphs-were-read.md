# Text in a font with blank glyphs was read

**Found by** the review of the journal's limits.

**Symptom.** A PDF's letters whose embedded glyphs paint nothing reached the model, without a warning.

**Cause.** [The visibility test](covered-pdf-text-was-read.md) draws a solid shape in place of each glyph.

**Fix.** A letter or digit gets no shape if its embedded outline is empty, or its Type 3 procedure only states a width. It is left out with the warning for invisible text. A glyph without an advance is exempt, because it can stand for a ligature's second letter.
Fonts that are not embedded are not loaded, so all nodes still agree.

**Cost.** Each rendering loads the page's embedded fonts.

**Tests.** `test_letters_whose_embedded_glyphs_are_blank_are_omitted`, `test_type3_letters_are_read_only_if_they_paint`.
