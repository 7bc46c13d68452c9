# A merged PDF cell with a gap was divided without a warning

**Found by** the tester of the document fixes.

**Symptom.** A cell across two columns with "Net" at its left and "500" at its right read `| Net | 500 |`.

**Cause.** A gap before an amount divides a cell, because rows of totals often lack inner rules.

**Fix.** The structure tree of a tagged PDF decides, unless its cell also holds other parts of the table. Of 1,054 rows and fields of Chromium's tagged invoices, 1,011 are exact, and 965 in 0.2.2.

**What the file cannot decide.** In a table with collapsed borders, Chromium's PDFs of these two rows are equal in every pixel:

```html
<td>Rent<td colspan=2>Net<span style="float: right">500</span>
<td>Rent<td>Net<td align=right style="border-left: hidden">500
```

Without tags, the cell is still divided, which keeps all text, and the page gets a warning. Keeping it whole would put the 500 of the second row under both headings.

**Cost.** A correct row of that form has the warning too.

**Tests.** `test_tags_decide_whether_a_cell_with_a_gap_is_merged` and `test_division_of_an_untagged_cell_has_a_warning`.

## The order of drawing

**Failed attempt.** The content streams of those two PDFs differ: Chromium draws the floating "500" first. But with a margin in place of the float, the merged cell's stream equals that of the two cells in all 72 lines, except for the x of "500".
So the order identifies one CSS property, not a merged cell, and no rule was added.
