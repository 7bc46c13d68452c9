# An unrelated paint exposed white text

**Found by** the tester of the document fixes.

**Symptom.** Invisible white text was read, with a warning, if its HTML had any positioned picture or unapplied colour rule, or its RTF any fill, even a white one.

**Cause.** Each of these counted as a background of the whole file.

**Fix.** A positioned box without a negative `z-index` is painted above text that has no stacking context, so it is no background of that text. A rule with an unevaluated condition affects only the elements that it matches.
In RTF, a fill's colour is looked up, and a fill of a row or a table style counts only in tables and text boxes.

**Result.** Of 150 random pages with white text and a dark box, none loses text that Chromium's screenshot shows. Invisible text is read in 50, and was in 96.

**Limits.** Where the order allows a paint to be behind the text, only their coordinates decide, and those need a layout engine. Rewriting RTF's `\cb` to a shading that LibreOffice keeps was rejected:
a white one would then hide white text in a dark cell, which a program that ignores `\cb` displays. Such text stays, with the warning.

**Tests.** `test_white_text_is_read_only_if_a_paint_can_be_behind_it` and `test_rtf_white_text_is_left_out_beside_a_white_or_unrelated_fill`.

## RTF backgrounds

A coloured `\cb` is now rewritten to the shading that LibreOffice keeps, so it shows only the white text of its own run. A white one resets that shading, which avoids the objection above.
Patterns and shapes still count for the whole file. Test: `test_rtf_white_text_is_read_only_on_its_own_background`.

**Failed attempt.** LibreOffice as the layout engine of HTML: its PDF of white text over a black box with `z-index: -1` had no legible text, although a browser shows it. That would lose visible words.

**Regression, found by the tester of that fix.** macOS writes a transparent background as black, so pasted black text was left out as hidden. `\cb` is no longer rewritten in a file where one is black, undefined or close to a text's colour.
Such a file's white text is read with the warning, as before. Test: `test_rtf_background_hides_no_text`.
