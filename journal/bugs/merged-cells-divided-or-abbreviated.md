# Merged cells were divided or abbreviated

**Found by** the tester of the document fixes, and by a comparison of the manual with its earlier promise that merged cells are repeated.

**Symptom.** A PDF's merged cell with "$" at its left and "5,000" at its right became two cells. In any format, a clause of 300 bytes beside ten rows read `[see merged cell]` in the last three,
so a selected passage could have a row without its clause.

**Cause.** Every cell without an inner rule was divided at its gaps, a rule meant for headings and totals. The bound on copies, meant for forms, ignored how many positions a cell spans.

**Fix.** A first row, and a row without any inner rule that is last or beside another such row, is divided. Other cells are divided only [between values](partly-ruled-rows-merged.md). A currency sign stays with its amount.
The bound of 2,000 bytes applies only to a cell of over 400 bytes and over 20 positions. Other cells have 100,000, which keeps a page layout within the limit on text.

**Cost.** More tokens for tables with long merged cells. Repeating without any bound would again refuse boxed forms.

**Tests.** `test_pdf_merged_cell_is_divided_only_between_numbers` and `test_merged_cell_is_repeated_in_each_row`.
