# A minus sign that did not touch its number was ignored

**Found by** the clients tester. The citation check and `extract` confirmed "$500" for `-[deleted: $400][inserted: $500]`, and for the cells "- $500" and "$500.00-". "can[inserted: ’t]" confirmed "can".

**Cause.** Accepting a change leaves spaces in place of its notation, which separated the sign. A sign had to precede its amount directly, and be one of three characters.

**Fix.** Words and amounts are both read from the text without that padding, which has a space only where the document has one. A sign that fills a table's cell together with its amount counts on either side, and so does each kind of hyphen.

**Regression, found by the tester of that fix.** A tab counted as a cell's border, so "Deposit<TAB>– $2,500" and a range that wrapped after its dash were losses. After a tab, only U+2212 counts now.

**Cost.** A cell's only bullet "- $500" reads as a loss, so its "$500" is not confirmed.

**Limit.** In prose, a dash between spaces is punctuation. "<$500>", "minus $500" and "$500 CR" are not read as negative in a citation.

**Tests.** The cases with "Net" in `citation_check_test.cc`, and `FieldExtractionTest.QuotationHasItsTypedCheckBoxAndTrackedSign`.
