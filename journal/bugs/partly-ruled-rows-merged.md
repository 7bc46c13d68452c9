# Rows with partial rules lost their columns, and long cells multiplied

**Found by** the tester of the document fixes, before their release, with random tables that Chromium printed.

| Symptom | Cause | Fix |
|---|---|---|
| "Subtotal USD 510 USD 610" stood in all three columns | A row without inner rules was divided only if no value had a letter | One amount, two values with digits, or a phrase in each column divides it |
| A minus sign at the left of its cell became a column | It passed for a value before a gutter | It stays with its amount |
| "USD" at the left of each cell became the column "Sum", and its amounts one without a heading | Only a currency symbol counted as a unit | A word that precedes the gap in every line stays with its amount |
| A schedule inside one cell of a fully ruled table read "Year 1 Year 2", and "500 600" in a new column | Three lines with a gap before a number made a gutter | The first line needs text on each side of the gutter, and two ruled rows must have it. An invoice without such a line reads as in 0.2.1 |
| A gutter in the heading repeated the whole body | One line that crosses it merges its ruled row | A gutter needs half of the lines |
| A clause of 5 KB across 12 columns gave 60 KB | The bound for copies in other rows applied within a row | A row has 2,000 bytes of further copies |

**Result.** In 360 such tables, 1,569 rows are exact, and 1,474 in 0.2.1.

**Tests.** The tests of rows, gutters, signs, units and long cells in `tests/documents/test_documents_ordinary_files.py`.
