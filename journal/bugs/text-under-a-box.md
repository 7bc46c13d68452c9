# Text under an opaque box reads as current

Found by the clients tester. A price under a white correction box is read beside its correction, in DOCX, `.doc`, ODT and RTF, without a warning. The PDF export reads correctly.

**Cause.** These files store the position of the box, but not of the text. Finding the covered words needs a layout engine.

**Options.** LibreOffice could render the file, and the PDF reader could find the covered glyphs. That was rejected at first: without the author's fonts its lines break elsewhere, so it would drop visible words,
and every DOCX with a floating signature would wait for LibreOffice.

**First attempt.** The text stayed, and a warning named the cause and the remedy. It needs an opaque shape in front of text that does not wrap around it, within the lines that the shape can reach. A picture counts only if it moves with its
paragraph and starts within the width of the text, so that logos give no warning.

**Fix.** A warning still gave the covered price to the model. Now that estimate only selects the files that LibreOffice exports to PDF, so other files do not wait for it.
The PDF reader finds the covered glyphs. Each word with one is removed from the XML, at the occurrence whose surrounding 200 characters match best.
The warning stays on the same files, because the layout can differ from the author's.

Returning the PDF's text would lose comments and exact tables. A refusal would affect a contract whose signature picture overlaps a name. Neither was built.

**Surprise.** The export failed in the sandbox until Landlock allowed reading `/dev/urandom`.
White text on a dark RTF shape was also invisible in the export, and was lost. So only runs that contrast with their own background are removed.

**Test.** `tests/documents/test_documents_shapes.py`, in all four formats.

**Clipped and embossed text.** The first version removed every word that was hidden in the export. A signature box thus removed embossed words anywhere in the file,
and one overflowing line from the middle of a fixed-height cell or text box. A word now counts as covered only inside the bounds of a later fill or image.
Test: `test_box_elsewhere_removes_neither_embossed_nor_clipped_text`.

## Without LibreOffice's layout

**Failed attempt.** A prototype estimated each word's position from Helvetica's widths, for a box that LibreOffice omits or where it is not installed. The reference was LibreOffice's layout of 90 contract paragraphs
in three fonts, with 450 boxes over one word each. One mean width found 149 covered words, and removed a visible word in 307 cases. Requiring three widths to agree found 39, and removed 18. A different line break moves every later word.

## A substitute font moved visible text under a box

**Found by** a tester of the fix above. Visible words beside or above a box were left out when the author's font was not installed.

**Cause.** LibreOffice's fallback, DejaVu, is up to a third wider than common fonts. An earlier repair exempted only a box with empty paragraphs at its anchor, and so also kept text that such a box covers.

**Fix.** That rule is gone. For glyphs in a substitute font, `CoverDetector` estimates the position with a narrow font: further left by 26% of the width since the last tab or cell, and further up by 26% of the long lines since the box's origin. A glyph is covered only if both positions are under the box.

The first version carried that shift across a page break, so a box on a later page removed nothing; the tester of the fixes found that. A page with empty space now resets it.

**Rejected.** A second export with another font needs an edited copy of each of four formats.

**Cost.** Without its font, a word in the middle of a line under a small box is read, with the warning. Before, its neighbours were removed instead, unless the font was as wide as DejaVu.

**Tests.** Those that start with `test_substitute_font`, and `test_covered_text_before_empty_paragraphs_is_omitted`.
