# A title that starts each page read as a header

**Found by** the review of the known issues.

**Symptom.** Three notes that each start with "PROMISSORY NOTE", within 2 cm of the edge, read as one `[header: PROMISSORY NOTE]` and one text.

**Cause.** Only its distance from the edge could keep a line that every page has.

**Fix.** A top line stays on each page if it interrupts no sentence, and is larger than the text. At the text's size it stays if its pages start with the same word, or follow pages that end early.

**Failed attempt.** Keeping every line of the text's size that interrupts no sentence repeated the running heads of a manual, and "DRAFT - NOT FOR SIGNATURE" in four generated contracts, which failed `test_every_clause_and_row_is_read_exactly`.

**Cost.** A large running header costs its tokens on each page of a file in which no sentence crosses a page break.

**Test.** `test_title_that_starts_each_page_stays_on_each`.
