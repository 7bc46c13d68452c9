# A PDF's first body line was taken for a running header

**Found by** the clients tester, with Chromium's prints.

**Symptom.** With margins of 2 cm, "Monthly rent: $900" vanished from each page after the first that had it, so later tenants had no rent.

**Cause.** The tests for body text applied only from one inch below the edge.

**Fix.** At any distance from the edge, a line stays if it has an amount, if it is a field whose value differs on another page, or if its number returns after another one. A line that most pages lack stays from 2 cm.

**Cost and limits.** A real header with an amount is repeated on each page. A first line without an amount that is the same on all pages still reads as a header, once.

**Test.** `test_pdf_first_body_line_that_pages_share_is_no_header`.
