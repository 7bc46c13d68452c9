# A browser's header and footer were read as body text

**Found by** the clients' tester, with the defaults of Chromium's print dialog.

**Symptom.** The address and "1/3" stood inside a sentence, and a single page's date and title became a table's heading.

**Cause.** "1/3" counted as a page number only alone on its line, so the footers of two pages differed. On a single page, nothing repeats.

**Fix.** At the edge of a page, its own number with the page count is removed from any line. A single page with such a footer has running text at both edges.

A first version took "1/1" anywhere in the last row for that footer, and dropped a share. It has to be in the right corner.

**Tests.** `test_header_and_footer_of_a_browser_are_no_body_text` and `test_fraction_in_the_last_row_of_one_page_is_no_page_number`.
