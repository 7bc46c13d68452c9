# Search cut a sentence at a page break

**Found by** the clients tester. Release 0.3.0 has it too.

**Symptom.** `file_search` gave the model "shall the Landlord be liable" without "in no event", and "$5" without "million".

**Cause.** The text was split into pages before sentences.

**Fix.** A break after a space inside a sentence, before a lower-case word, or inside a table's row counts at the end of that sentence or row, within 1,000 bytes.

**Failed attempt.** The sentence splitter joins a short rest to the next sentence, which then had the earlier page. The new test showed that. The second version joined any page that starts in lower case, so an item "b)" had the earlier page.

**A regression,** found by the tester of the fix. A pattern for the sentence's end cut it after "Mrs." or a wrapped line. The sentence splitter now finds that end, after a prefix that keeps it from joining a short rest. A rest that ends with a colon stays with the list that it introduces, so that sentence is still cut.

**Three more,** found by a second tester. A passage started at the second byte of a no-break space after that sentence, so each question that retrieved it got 400. The splitter also ends a sentence at "Jan." and at a list's items, which separated a hit from its "not"; such an end is now skipped. A closing quotation mark hid a sentence's end.

**Cost.** The rest of such a sentence is in a hit with the earlier page. A sentence that continues with a capital after a line's end is still cut, since a heading has that form.

**Test.** `PassageSplitterTest.KeepsASentenceAcrossAPageBreakWhole`.
