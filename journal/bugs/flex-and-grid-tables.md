# An HTML table of flex or grid boxes lost its columns

**Found by** the clients' tester.

**Symptom.** Each cell was a line and empty cells vanished, so one unit's deposit and another's rent read alike, without a warning.

**Cause.** Only table elements and `display: table` formed rows.

**Fix.** A grid with a fixed number of columns is a table if its cells are short lines that fill its rows in order. So is a flex or grid row beside a similar one, if its cells have widths.

**Limits.** With a cell of several paragraphs, or one that is placed or spans columns, the boxes are read one after another. A regular grid of links reads as a table too.

**Tests.** The tests of flex and grid boxes in `tests/documents/test_documents_cascade.py`.
