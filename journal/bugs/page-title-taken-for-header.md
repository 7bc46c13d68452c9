# A title that starts each page read as a header

**Found by** the review of the known issues.

**Symptom.** Three notes that each start with "PROMISSORY NOTE", within 2 cm of the edge, read as one `[header: PROMISSORY NOTE]` and one text.

**Cause.** Only its distance from the edge could keep a line that every page has.

**Fix.** A top line stays on each page if it interrupts no sentence, and is larger than the text. At the text's size it stays if its pages start with the same word, or follow pages that end early.

**Failed attempt.** Keeping every line of the text's size that interrupts no sentence repeated the running heads of a manual, and "DRAFT - NOT FOR SIGNATURE" in four generated contracts, which failed `test_every_clause_and_row_is_read_exactly`.

**Cost.** A large running header costs its tokens on each page of a file in which no sentence crosses a page break.

**Test.** `test_title_that_starts_each_page_stays_on_each`.

## The fix kept a large running header on each page

**Found by** the clients tester, before the release.

**Symptom.** `compare` listed an 11 pt "CONFIDENTIAL DRAFT" above 10 pt text as inserted and deleted, in two PDFs that differ only in their page breaks. 0.3.0 lists nothing.

**Cause.** A larger size sufficed for a title. So did pages that all start with "The". A table at the end of a page counted only with its bottom edge, so that a full page could seem to end early.

**Fix.** On full pages, a larger line is a title only if the pages repeat most of their lines, as copies of a form do. A shared first word counts only if it starts no other line. A table counts with its whole height.

**Cost,** which replaces the one above. The title of full pages with different texts is a header, as in 0.3.0. A header of the text's size or more stays on each page if every page ends early.

**Test.** `test_running_header_of_full_pages_is_no_change`.
