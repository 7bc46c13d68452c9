# Rows beside another table were joined

**Found by** the tester of the converters' fixes.

**Symptom.** With two tables side by side, three rows read `| Rent Fee Tax | 500 20 3 |`, without a warning. Reading narrow cells made this more frequent, and turned the four columns of a public timetable into one table.

**Cause.** A line counted as the continuation of a cell if anything in the row above was drawn after it, as the neighbouring table is. Narrow gutters also extended a block past the end of its columns.

**Fix.** The order of drawing joins no lines if two adjacent columns are drawn row by row. A page is searched for columns with wide gutters first.

**Tests.** `test_rows_beside_a_shorter_table_stay_separate` and `test_narrow_cells_below_columns_do_not_make_the_columns_a_table`. The timetable is `issue840.pdf` of pdf.js.
