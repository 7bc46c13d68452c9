# Mail lost its yen sign, and a wrong label or a cut-off end had no warning

**Found by** the tester of the document fixes and by the author of the mail reader.

| Symptom | Cause | Fix |
|---|---|---|
| "¥500" in Shift_JIS read "\500" | The byte 0x5C decodes as a backslash, which Japanese fonts draw as ¥ | It is the currency sign before an amount, and stays in a path. Korean has ₩ |
| Cyrillic under a Latin label read "Ñðîê" | Every byte is valid in a single-byte encoding | If most words outside ASCII are impossible, the named encoding applies, or else there is a warning |
| A mail that was cut in "$12,500" read "$12" | One part has no end marker | A missing last line end, or an unclosed HTML page, gives a warning |
| A memo with "Received: 3 March" lost its first lines | It counted as a mail | That field must name a host |
| UTF-8 Russian labelled GB2312 read as Chinese | It is valid in both | Four different characters are no accident |

**Cost and limits.** A complete mail that a program wrote without a last line end or full stop gets the warning. [A cut at a line end](mail-cut-at-a-line-end.md) and [a mix-up of two Latin code pages](latin-label-mix-up.md) have their own fixes.

**Tests.** The mail tests in `tests/documents/test_documents_appearance.py`.
