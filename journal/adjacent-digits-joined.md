# Digits of adjacent table cells were joined

**Found by** the tester of the document fixes, before their release, in Chromium's PDF of a table with default styles.

**Symptom.** The cells "Tier 1" and "5 %" read "Tier 15 %", without a warning.

**Cause.** Any space character beside a run of single characters counted as evidence of letter spacing.

**Fix.** Letter spacing also precedes the space character, so that gap is measured, and only gaps of its width are closed. This joins kerned pairs too, as in "11 7".
The width of the whole gap between two words was rejected as evidence, because justification widens it as well.

**Limits.** Without a space character beside it, a letter-spaced number of up to three digits stays divided, and four digits in narrow cells are joined.

**Tests.** The first two of `tests/test_documents_ordinary_files.py`.
