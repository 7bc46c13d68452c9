# A mail that was cut at a line end had no warning

**Found by** the author of the mail reader.

**Symptom.** "The fee is $500" was read without its next line, "unless it is waived.", and without a warning.

**Cause.** A mail of one part has no end marker, and only a missing line end counted. A multipart's missing last boundary already gave a warning.

**Fix.** A body that is shorter than its `Content-Length`, with either kind of line end, gives a warning. So does a last line of prose without a closing mark, unless it is a short line after other text, as a signature is.

**Result.** Of 55 wrapped contract passages that were cut at a random line end, 47 have the warning. None of the 55 complete ones has.

**What the file cannot decide.** "The fee is $500." is byte for byte both a complete mail and the first line of a longer one. A warning there would be on nearly every plain mail.

**Cost.** A complete mail without a signature that ends with a sentence without a full stop can have the warning. [A signature prevents it](signed-mail-seemed-cut.md).

**Tests.** The tests of cut mail in `tests/documents/test_documents_mail.py`.

**Failed attempt.** A warning for every mail that ends with a sentence and has no signature passed the expected failure. It also warned for five complete mails of the tests, and was undone.
