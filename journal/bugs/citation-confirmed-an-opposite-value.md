# The citation check confirmed a loss as a profit

**Found by** the comparisons tester: "$450,000" matched "$(450,000)", "5%" matched "(5)%", a tick matched a cross, "US$" matched "Cdn$" and "HK $", and "Section 12" matched "Hourly rate: 12 USD".
The library and stress testers saw "sublease.txt" cite `lease.txt` too.

**Causes.** Parentheses were skipped, only a list of symbols counted as words, and a file's name was searched as a substring.

**Fix.** "$(n)", "(n)%" and a cell "($n)" are negative. In prose, "($n)" usually repeats an amount in words, and stays positive. Every symbol is a word, except a list of decorations.
A number after a colon is no heading. Names are matched whole, the longest first.

At first "=" counted too, which also underlines headings, and a test of `extract` lost the page of its value. It is a decoration again.

**Open.** In a program's plain text, a file's own `Document:` line has the same bytes as the separator ([document-line-inside-a-file.md](document-line-inside-a-file.md)).

**Tests.** `src/citations/citation_check_test.cc`, `tests/search/test_search.py`.

## Cases that the fix missed or broke

The tester of the clients' fixes found these. All are in `SignsSymbolsAndCurrenciesCount`.

| Symptom | Fix |
|---|---|
| "$5 million" matched a table's "($5) million" | The closing parenthesis can precede the magnitude |
| An answer's copy of "($500)" was not found | An amount in parentheses also matches the same amount in parentheses |
| "Five thousand dollars", a tab and "($5,000)" was a loss | Parentheses after a number in words repeat it |
| "Los Angeles, CA $5,000" was in Canadian dollars | After a comma, "CA $" and "NT $" name no country |
| The quotation "Net income $500" matched a table's "($500)", and "5%" its "(5%)" | The quotation needs the parenthesis too |
| "● Yes ○ No" matched "○ Yes ● No" | If both texts have a bullet before a word, both are filled or both hollow |

Making those bullets words was rejected, since a quotation of a list can omit them. A table's "(500)" without a unit or a comma can be a label, and still matches "500" in a quotation.
