# A shaded cell of a Word table read as empty

**Found by** the clients tester: `compare` listed no change when a fill moved from the landlord's column to the tenant's.

**Cause.** Only the PDF reader wrote `[shaded]`.

**Fix.** A Word table has the same rule: an empty, filled cell after an unfilled label is marked, unless all such cells are filled. A fill from a table style is not read.

**Cost.** A comparison with a text that 0.3.0 converted lists these cells as inserted, until that file is uploaded again.

**Test.** `test_word_cell_that_only_its_fill_marks_is_shaded`.

**Second fix.** A row whose label is filled, or follows an empty cell, had no marks. Now only a fill that continues the label's own is a style. Above another row, a mark's move was listed as two changes of "|", because the diff shifted the deleted border into the next row.
A fill behind text is formatting, and is not compared. The test is `ComparisonTest.ReportsAValueThatLeavesItsColumnAboveAnotherRow`.

HTML now has the same rule, except for a cell of a few pixels, which is a rule or a spacer. Test: `test_html_cell_that_only_its_fill_marks_is_shaded`.
