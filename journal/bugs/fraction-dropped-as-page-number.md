# A table's "1/1" was dropped as a page number

**Found** as a remaining case of the [rule for a browser's footer](browser-footer-in-body.md).

**Symptom.** In a one-page PDF, a last row "Share 1/1" lost its value, without a warning.

**Cause.** Every "1/1" in the bottom right corner was a page number.

**Fix.** A row is no footer if it is close below another, has its columns and font size, and starts with no URL.

**Cost.** A footer with all those properties is read as the table's last row.

**Failed attempt.** Without the font size and the `about:` scheme, the footer "about:blank 1/1" became a row.

A row that continues no table [keeps "1/1" in its footer](ambiguous-pdf-text-was-dropped.md).

**Tests.** `test_fraction_in_the_last_row_of_one_page_is_no_page_number` and `test_footer_close_below_a_table_is_not_its_row`.
