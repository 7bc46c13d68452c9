# Digits of adjacent table cells were joined

**Found by** the tester of the document fixes, before their release, in Chromium's PDF of a table with default styles.

**Symptom.** The cells "Tier 1" and "5 %" read "Tier 15 %", without a warning.

**Cause.** Any space character beside a run of single characters counted as evidence of letter spacing.

**Fix.** Letter spacing also precedes the space character, so that gap is measured, and only gaps of its width are closed. This joins kerned pairs too, as in "11 7".
The width of the whole gap between two words was rejected as evidence, because justification widens it as well.

That alone was too wide, as a second tester found: a cell with a no-break space has the same gap before it, so "100" and "200" beside one read "100200". The phrase must now consist mostly of
single characters and have four distinct letters. Dashes, slashes and "%" no longer count toward a run of four, since they fill cells too. Of 500 random tables, 82 had joined cells that 0.2.1 kept apart; now none has.

**Limits.** Outside such a phrase, a letter-spaced number of up to three digits stays divided. Four digits in narrow cells have [their own fix](narrow-pdf-cells.md).

**Tests.** The tests of adjacent cells and letter spacing in `tests/documents/test_documents_ordinary_files.py`.
