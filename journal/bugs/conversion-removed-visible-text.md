# New conversion rules removed visible text

**Found by** the tester of the document fixes, who compared the converter with that of 0.2.0 on files from LibreOffice, Chromium and Python's `email`.

| Symptom | Cause | Fix |
|---|---|---|
| A PDF lost a column of clause numbers, years, days or amounts | Evenly rising numbers beside lower-case text counted as line numbers | The lines must be wrapped, a step of 5 needs five lines, and no rule or prose may cross the column |
| A later tester's unruled tables still lost years, units and days | A centered number is beside a wrapped line, and a list with empty rows resembles pleading paper | The numbers must count the lines and have no heading above them. Pleading paper starts at 1 |
| An mbox from a mailing list was one message | The new rule for envelopes allowed no space in the sender | "ana at example.com" and a quoted name are senders |
| A value at the bottom of its cell got a row without a label | It is drawn after the cell to its left, as a new row is | A line that fills a further cell completes its row |
| "re-main" kept its hyphen. A thin highlight read as a deletion | Every "re" was an exception. Opacity was ignored for thin bars | Only "re-lease" and "re-sign" are. A translucent bar gets the warning for ambiguous lines |
| An RTF paragraph got the number of a list in its footnote | LibreOffice writes that label before the paragraph | A label is dropped when `\pard` resets its list |
| A header lost the 12 of "1 / 12 March" | Any number after the page field counted as the page count | It must follow "Page" or end the header |
| HTML lost visible text, mostly without a warning | `initial` was compared as a colour; tables, flex items and padding were clipped; font keywords and media ranges were not parsed | Each follows CSS. Text that opacity or clipping hides gets the warning about scripts |
| `display: table` split "$5,000" into three lines | Each child became a row | Without rows or cells, the element is a block |
| A selector took 156 s, a striped table 7 s, and 6,000 unclosed `<font>` tags crashed | Backtracking, counting siblings and copying variables for each element, and larger stack frames | Early termination, a cache, shared variables and a stack of 64 MiB |
| "元" in a correctly labelled mail read "Ԫ" | Its two bytes are valid UTF-8 | The label wins if the UTF-8 reading is improbable |
| "From 9:00 on 1 March 2027" vanished from a mail, and text that ends with `<a@example.com>` lost its lines | They counted as an mbox envelope and as HTML | An envelope has a sender and a weekday, and a fragment ends with an HTML tag |

**Cost and limits.** Line numbers stay on a page with few wrapped lines. A translucent bar no longer deletes text.
[Tables beside full lines](table-numbers-taken-for-line-numbers.md) needed a further fix.

**Tests.** `tests/documents/test_documents_visible_text.py`.
