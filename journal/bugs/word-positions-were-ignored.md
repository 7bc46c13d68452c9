# A Word file's text boxes and drawn lines were read without their positions

**Found by** the clients tester.

**Symptom.** Values in text boxes followed their anchor's label, a clause under a drawn line read as current, and a tab that skips a column read as one that does not. None had a warning.

**Cause.** The file has the coordinates of a shape, but not of the text around it.

**Change.** The first two cases get a warning. That is no fix. Estimated positions [failed for boxes](text-under-a-box.md#without-libreoffices-layout), and moving text by LibreOffice's layout was not attempted. Nor were tab stops.

**Tests.** The warnings are in `tests/documents/test_documents_shapes.py`, and the expected failures in `tests/known_bugs/test_known_documents.py`.
