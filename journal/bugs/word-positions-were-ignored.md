# A Word file's text boxes and drawn lines were read without their positions

**Found by** the clients tester.

**Symptom.** Values in text boxes followed their anchor's label, a clause under a drawn line read as current, and a tab that skips a column read as one that does not. None had a warning.

**Cause.** The file has the coordinates of a shape, but not of the text around it.

**Change.** The first two cases get a warning. That is no fix. Estimated positions [failed for boxes](text-under-a-box.md#without-libreoffices-layout), and so did [LibreOffice's layout](#text-boxes).

**Tests.** The warnings are in `tests/documents/test_documents_shapes.py`, and the expected failures in `tests/known_bugs/test_known_documents.py`.

## Tab stops

**Fix.** In a run of paragraphs with tabs, the first defines the columns. A paragraph whose stops are each within 150 twips of a column gets a further tab for each column that it skips.
Paragraphs with a leader, a list number, a hanging indent or a line break stay as they were.

**A regression of the first version,** found by the tester of the fix. The line with the most tabs defined the columns, so a total row with other stops moved a debit under "Credit". The first line now does, and the first line with another stop ends the table.

**Still open.** Lines after such a line keep their tabs. If a label extends past a stop, or the lines use default stops, the column depends on the text's width. Estimated widths failed for boxes, and a wrong estimate would move a right value.

**Cost.** A comparison with a text that 0.3.0 converted lists such a value as moved, until that file is uploaded again.

**Tests.** `tests/documents/test_documents_tab_stops.py`.

## Text boxes

**Failed attempt.** Each box's text was found in LibreOffice's PDF export. If it was all that followed a paragraph with a final colon in one line, and both texts were unique and in the file's own fonts, its anchor moved to that paragraph. That repaired generated forms as DOCX, ODT, DOC and RTF, and changed the text of none of 1,397 other files.

The tester of the fix found two regressions, and it was reverted:

- A signature box in the right column moved to the other party's empty label at the left. A line does not show which column a box belongs to.
- One box and one colon made every file need the layout. A table of 8,000 rows took 1.4 s before, and then exceeded the limit of 120 s.

A first version moved only runs with one box, but LibreOffice saves all boxes of a paragraph in one run.
