# Text under the label of another Latin code page had no warning

**Found by** the author of the mail reader.

**Symptom.** "Opłata 500 zł" read "Op³ata 500 z³", and "500 €" read "500 ¤", without a warning. A named encoding did not help.

**Cause.** The check for a wrong label knew only words that mix scripts or have no ASCII letter.

**Fix.** It also counts symbols inside words, and letters of lower-case words that the best-fitting of ICU's alphabets lacks. If another Latin code page has under a quarter of that count, the label gets the warning,
and yields to a named encoding that passes the check. The converter does not choose a code page itself, since several can fit.

**Result.** On samples of Debian's message catalogues in 22 languages, 219 of 335 garbled mails have the warning, and none of 460 correct ones.

**What the file cannot decide.** The bytes `4B E8` are "Kč" in ISO 8859-2 and "Kè" in ISO 8859-1, and the Italian "è" is the Czech "č". Each is a correct mail under its label.

**Tests.** The tests of Latin labels in `tests/documents/test_documents_mail.py`.

## Trigrams

A text under the Western label now also counts as misdecoded if ICU's detector names a Central European or Turkish code page that changes it. The samples are single sentences: 663 garbled ones from Debian's message catalogues,
and 1,956 correct ones from those and from contracts with a foreign name.

| Minimum confidence | Garbled ones found | Correct ones suspected |
|---|---|---|
| 0 | 526 | 49 |
| 30 | 481 | 23 |
| **40** | 380 | 10 |
| 50 | 255 | 6 |

On a third of them, the converter warns for 159 of 221 garbled mails, and did for 92. **Cost:** 4 of 652 correct ones get the warning, and none did. A text of fewer than four words is not checked.

**Test.** `test_western_label_has_a_warning_if_the_language_needs_another`.
