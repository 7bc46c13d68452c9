# Text under the label of another Latin code page had no warning

**Found by** the author of the mail reader.

**Symptom.** "Opłata 500 zł" read "Op³ata 500 z³", and "500 €" read "500 ¤", without a warning. A named encoding did not help.

**Cause.** The check for a wrong label knew only words that mix scripts or have no ASCII letter.

**Fix.** It also counts symbols inside words, and letters of lower-case words that the best-fitting of ICU's alphabets lacks. If another Latin code page has under a quarter of that count, the label gets the warning,
and yields to a named encoding that passes the check. The converter does not choose a code page itself, since several can fit.

**Result.** On samples of Debian's message catalogues in 22 languages, 219 of 335 garbled mails have the warning, and none of 460 correct ones.

**What the file cannot decide.** The bytes `4B E8` are "Kč" in ISO 8859-2 and "Kè" in ISO 8859-1, and the Italian "è" is the Czech "č". Each is a correct mail under its label.

**Tests.** The tests of Latin labels in `tests/documents/test_documents_mail.py`.
