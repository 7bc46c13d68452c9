# `extract` wrote "null", and gave an invented value a page

A real model answered the string "null" for 10 of 70 fields of ten contracts, and "not explicitly stated in the provided text" for two. An invented cap of $30,000 had a page.

**Cause.** Only JSON's null counted as absent, and the page was that of the model's quote, whatever the value.

**Fix.** A whole value that only states an absence becomes null, unless the schema lists it or the quoted text has it, as in "Deposit: None".
A page needs the value in the quote or within 40 words of it, because a quote is cut at 128 characters. It is the value's own page.

| Test of the value | Result |
|---|---|
| Verbatim | Loses the page of "45 days" for "forty-five days", of ISO dates, and of 2000000 for "$2 million" |
| Only its numbers | Gives an invented "Delaware" the page of the clause on governing law |
| **Chosen:** every amount, number and capitalised word in any spelling, and half of the other words | Passes all of these. An abbreviation, such as "AT" for Austria, and a computed value have no page |

Forbidding "null" in the grammar was rejected: the model would write another string.

**Tests.** `FieldExtractionTest.StatementOfAbsenceIsNull` and `GivesAPageOnlyWhereTheValueIs`.
