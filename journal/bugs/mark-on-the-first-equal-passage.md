# A source's mark was on the first of two equal passages

**Found by** a reading of the viewer's design.

**Symptom.** If a page had a passage twice, the viewer marked the first, whichever was the source.

**Cause.** The viewer got only the passage's text and page.

**Fix.** It also gets the passage's offset. The text view searches from there. The original's alignment skips as many copies as the page's text has before that offset.

**Limit.** A table's cell stores no offset, so its mark is on the page's first copy. Its quotation is the first passage that states its value.

**Tests.** `test_mark_is_on_the_cited_one_of_two_equal_passages`.
