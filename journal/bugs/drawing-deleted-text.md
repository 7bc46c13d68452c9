# A chart's line or a pen stroke marked text as deleted

**Found by** the tester of the document fixes.

**Symptom.** A signature across a name, or a graph across its label, gave `[deleted: Revenue 5,000]`.

**Cause.** Any diagonal whose box was a quarter full of text, any flat curve and any edge of a shape counted as a strike-through.

**Fix.** A strike stays within half the font size, and does not extend far past both ends of its text, unless it starts at the spaces before that text, as a tester's struck blank did. A single diagonal otherwise deletes only a paragraph of which it spans more than half. A cross
deletes as before. The other cases keep the text and get the warning about lines.

**Cost.** A steep stroke by hand across one line, or a long line through a table row, reads as current text, with that warning.

**Tests.** `test_pdf_drawing_across_a_label_deletes_nothing`, and `test_pdf_sloping_strike_within_the_letters_deletes_them` for the opposite error.
