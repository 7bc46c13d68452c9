# A wavy or long strike left deleted text current

**Found by** the tester of the document fixes.

**Symptom.** Text under a wavy line was current, without a warning. So was a table row under a line of the table's width, with one.

**Cause.** A curve was measured by its control points, which lie far outside it, and then ignored. Chromium prints a wave as a thin strip of a transparent picture. Every line far past both ends of its text counted as a chart's.

**Fix.** A curve is flattened. It is a wave if it never turns back and has three or more similar periods; a wave or such a strip within the height of the letters deletes them, if it is drawn after them.
Any other curve over three letters gets the warning. A long line deletes text if it is an annotation, or crosses several cells of a ruled row.

**What the file cannot decide.** `drawString(120, 700, "Parking $500")` and then `line(72, 704, 250, 704)` is both a struck item and a chart's target line across its label. The text stays, with the warning.

**Result.** Ten wavy strikes that Chromium printed are deleted. Fifty contracts with wavy underlines and a random signature over a name have the same text as before.

**Cost.** A signature across a name gets the warning: 46 of those 50 did.

**Tests.** The tests of waves, curves and long lines in `tests/documents/test_documents_pdf_cells.py`.

## A line without a chart

**Failed attempt.** A long line deleted its text if no other line, fill or picture was within 144 points, since a chart has axes or bars. The expected failure passed.
But `test_pdf_drawing_across_a_label_deletes_nothing[grid_line]` then deleted "Revenue 5,000": a stray rule across a figure is also alone. A false deletion misleads as much as a missed one, so this was undone.

A wave that starts and ends with capitalised words was tried as a deletion too. It deleted "John Smith" under a signature of that width (`test_name_under_a_wavy_signature_is_current`), and was undone.
