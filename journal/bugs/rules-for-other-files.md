# Footnotes, line numbers, footers and code pages were misread by rules for other files

**Found by** the tester of the document fixes, before their release, by comparison with 0.2.1.

| Symptom | Cause | Fix |
|---|---|---|
| "£12m" with footnote 2 read "£12m^2" | The "m" counted as metres | After a currency it is a million |
| Line numbers beside clauses that end with ";" stayed from page 2 on | Only a column from 1 was evidence | So is a column after a numbered page |
| The footers "- 2" and "100% paper Page 2" stood inside sentences | They counted as amounts | A line with its page number is a footer |
| "3×£500" in windows-1252 read as a Hebrew letter, although that was named | Its bytes are valid UTF-8 | Such pairs of signs, and "ß" before a sign, favour the code page |
| `C:\資料\2027` had a yen sign | Only an ASCII letter before the backslash showed a path | A path lasts from its drive or `\\` to a space or a closing mark |

**Tests.** The tests of footnotes, line numbers, footers, windows-1252 and backslashes in `tests/documents/test_documents_ordinary_files.py`.
