# A minus sign that did not touch its number was ignored

**Found by** the clients tester. The citation check and `extract` confirmed "$500" for `-[deleted: $400][inserted: $500]`, and for the cells "- $500" and "$500.00-". "can[inserted: ’t]" confirmed "can".

**Cause.** Accepting a change leaves spaces in place of its notation, which separated the sign. A sign had to precede its amount directly, and be one of three characters.

**Fix.** Words and amounts are both read from the text without that padding, which has a space only where the document has one. A sign that fills a table's cell together with its amount counts on either side, and so does each kind of hyphen.

**Regression, found by the tester of that fix.** A tab counted as a cell's border, so "Deposit<TAB>– $2,500" and a range that wrapped after its dash were losses. After a tab, only U+2212 counts now.

**Cost.** A cell's only bullet "- $500" reads as a loss, so its "$500" is not confirmed.

**Limit.** In prose, a dash between spaces is punctuation.

**Tests.** The cases with "Net" in `citation_check_test.cc`, and `FieldExtractionTest.QuotationHasItsTypedCheckBoxAndTrackedSign`.

## Angle brackets, "minus", CR and DR

**Cause.** Only a dash and parentheses were signs. A spaced dash was always punctuation, so “SOFR 2%” matched "SOFR - 2%".

**Fix.** `FindSignMarker` serves amounts, quotations and `extract`. "<$500>" needs both brackets. "minus" is a sign only where no operand can precede it, so "the price minus $500" still confirms "$500".
"CR" is negative on an invoice and positive on a bank statement, so it confirms only its copy, as "DR" does. A quotation cannot cut such a marker off, or replace the dash before a rate, or U+2212 before any number, by a space alone.

**Regressions of the first version,** found by the tester of the fix. "Schedule A" was an article before "minus", "DR. SMITH" was a debit, and an answer's "($500)" no longer matched "<$500>". That repair took the "DR" of "DR AS AT" for a title, so in capitals it now needs its full stop. "Dr." before a capital is still a title.

**Cost.** "A credit of $500" is not confirmed by "$500 CR", nor “Late fee 5%” by "Late fee - 5%".

**Still open.** "Net result minus $500", without a colon or a cell's border, has the form of a subtraction. A cell's only bullet "- $500" has the bytes of a loss; reading it as either sign would confirm a profit for a loss again.

**Tests.** The cases from "<$500>" on in `CitationSignsTest`. The open cases, with "$500 DR ROE", have expected failures in `tests/known_bugs/test_known_results.py`.
