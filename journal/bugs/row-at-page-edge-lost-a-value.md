# A row at the edge of a single page lost a value

**Found by** the tester of the converters' fixes.

**Symptom.** Above the page number "1 of 1", the row "Parcels, 1, 250.00" read `[footer: Parcels 250.00]`, without a warning.

**Cause.** Every row near the edge of such a page counted as a browser's footer, from which the page number is removed.

**Fix.** Only the outermost row at each edge does.

**Test.** `test_row_above_the_page_number_of_one_page_keeps_its_values`.
