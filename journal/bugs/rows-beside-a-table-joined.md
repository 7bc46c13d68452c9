# Rows beside another table were joined

**Found by** the tester of the converters' fixes.

**Symptom.** With two tables side by side, three rows read `| Rent Fee Tax | 500 20 3 |`, without a warning. Reading narrow cells made this more frequent, and turned the four columns of a public timetable into one table.

**Cause.** A line counted as the continuation of a cell if anything in the row above was drawn after it, as the neighbouring table is. Narrow gutters also extended a block past the end of its columns.

**Fix.** The order of drawing joins no lines if two adjacent columns are drawn row by row. A page is searched for columns with wide gutters first.

**Failed attempt.** For prose beside a table, and a column of lower-case phrases, two rules used punctuation and the order of drawing. Both passed their test and improved many generated exports, but each broke a page that 0.2.3 reads correctly, without a warning:

- "Punctuated lines that are drawn before or after all rows are prose" detached a column of remarks that was drawn last from its rows.
- "Columns that are drawn by row without punctuation are a table" made a table of two short columns of prose without a full stop.

A warning for the remaining doubtful columns also appeared for correctly read columns of prose.

**Tests.** `test_rows_beside_a_shorter_table_stay_separate` and `test_narrow_cells_below_columns_do_not_make_the_columns_a_table`. The timetable is `issue840.pdf` of pdf.js.
