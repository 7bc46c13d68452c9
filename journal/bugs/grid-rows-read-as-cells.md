# A grid's rows were read as its cells

**Found by** the tester of the converters' fixes.

**Symptom.** Rows with `display: contents` read `| Item Price | Rent 500 |`.

**Cause.** Each child of a grid counted as a cell, although such a child has no box.

**Fix.** Such a grid is read as text. Rows without any text are left out of the other grids.

**Test.** `test_rows_with_display_contents_are_not_cells_of_their_grid`.
