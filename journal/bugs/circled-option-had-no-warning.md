# A circled option was lost without a warning

**Found by** a tester, as a lead.

**Symptom.** "Yes / No" with a drawn circle around "Yes" read "Yes / No".

**Cause.** A curve counted only if it crossed letters.

**Change.** A stroked loop near the ellipse of its bounding box gets a warning if it encloses a few letters or digits beside other text. That is no fix: the text has no notation for a circle, and a circle also emphasises a word or numbers a step. So a circled step number gets the warning too. A circle in a scan has only the general warning about OCR.

**Cost.** The false warnings for circled step numbers, and a test of each stroked loop, which was not timed.

**Tests.** `test_circled_option_has_a_warning`, and an expected failure in `tests/known_bugs/test_known_documents.py`.
