# A comparison listed a page's layout, and a wrong page

**Found by** the tester of comparisons.

**Symptom.** Footers such as "Supply Agreement - 2", repeated table headings, "o" bullets and „ “ were changes. A quotation across such a footer had no match. Every change of a long Word file from LibreOffice was on page 1.

**Cause.** The PDF converter knew only bare page numbers and "Page N", and read "o" as a table's cell. The comparison counted page breaks even where a file records none.

**Fix.** A number at either end of a margin line is a page number if it rises with the pages and does not exceed them. A top line needs to be inside the margin, so that titles such as "Exhibit A-2" stay. An "o" before a tab is a bullet. The comparison drops rows that repeat their table's first rows after a page break. A text without page breaks has a null page unless it fits on one.

**Cost.** `old_page`, `new_page` and a finding's `page` can be null, also for a dense PDF of one page. Stored files keep the text of their first conversion.

**Second fix.** The tester of these fixes found that the titles "Apartment 2" and "Exhibit A-2" lost their numbers, and that a further "| Service fee | $1,000 |" below a repeated heading was dropped. A page number now needs a separator between spaces, or is a whole footer such as "A-2", and its row is no larger than the text. Only a table's first row can be its heading, and not with an amount. So "Supply Agreement 2" and a heading's second row are listed as changes again, which loses nothing. An "o" stays a letter in a column with other letters.

**Tests.** `tests/comparison/test_page_layout.py`, `ComparisonTest.IgnoresLayoutAndTypography`, `GivesNoPageInALongTextWithoutPageBreaks`.

## A copied first row was still missed, and "Supply Agreement 2" was a change

**Found by** the tester of comparisons: a further "| Cleaning | Tenant |" at the top of a page equals its table's first row, and has no amount.

**Fix.** A heading must start every page of its table, and share no value with another row in the same column. With those conditions it can have three rows. What remains has the text of a repeated heading, so a warning names the row if the versions differ in it.
The comparison, not the converter, reads a last line as the footer if each page ends with it and its own page number. No reader loses the number, and a wrong number is a change.

**Regression, found by the tester of that fix.** One cell "Signed" below the heading "Signed", or a second table on the next page, made every copy a change. A page that starts with another row now starts another table, and half of a row's cells must have a value that a quarter of the items have.

**Cost.** A table that repeats its heading on only some pages lists later copies as changes.

**Tests.** `ComparisonTest.ReportsACopiedFirstRowWithoutAnAmount`, `IgnoresARepeatedHeadingOfTwoRows`, `ComparesALastLineWithItsPageNumberAsTheFooter`.
