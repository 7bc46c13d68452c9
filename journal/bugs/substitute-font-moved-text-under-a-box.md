# A substitute font moved text under a box

**Symptom.** A Word file reserves space for a box with empty paragraphs. Without its font, LibreOffice uses a wider one, the preceding text extends under the box, and [its words were removed](text-under-a-box.md): 29 of 181 in the test.

| Option | Result |
|---|---|
| Remove nothing if a font is missing | Not built. Most servers lack Calibri, so most covered prices would be read |
| Export again with other font metrics, and remove only what both exports cover | Not built. It doubles the time, needs an editor for each format, and moves a price from under its box too |
| Ignore a box that has reserved space, if a font was substituted | Chosen. Empty paragraphs do not depend on the font |

**Fix.** A box has reserved space if it is at least two lines high, at least two empty paragraphs at its anchor can hold it, and its offset does not put it on its own paragraph's text.
A font is a substitute if the export has it, and the file names neither it nor one with its metrics.

**Cost.** If a font is missing and such a box does cover text, that text is read, with the warning. Space that is not at the anchor, or is for a VML shape, is not recognized.

**Tests.** `test_substitute_font_moves_no_text_under_a_box`, `test_covered_text_before_empty_paragraphs_is_omitted`.
