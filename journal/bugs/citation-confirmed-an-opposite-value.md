# The citation check confirmed a loss as a profit

**Found by** the comparisons tester: "$450,000" matched "$(450,000)", "5%" matched "(5)%", a tick matched a cross, "US$" matched "Cdn$" and "HK $", and "Section 12" matched "Hourly rate: 12 USD".
The library and stress testers saw "sublease.txt" cite `lease.txt` too.

**Causes.** Parentheses were skipped, only a list of symbols counted as words, and a file's name was searched as a substring.

**Fix.** "$(n)", "(n)%" and a cell "($n)" are negative. In prose, "($n)" usually repeats an amount in words, and stays positive. Every symbol is a word, except a list of decorations.
A number after a colon is no heading. Names are matched whole, the longest first.

At first "=" counted too, which also underlines headings, and a test of `extract` lost the page of its value. It is a decoration again.

**Open.** In a program's plain text, a file's own `Document:` line has the same bytes as the separator ([document-line-inside-a-file.md](document-line-inside-a-file.md)). Two files of one name are both cited.

**Tests.** `src/citations/citation_check_test.cc`, `tests/search/test_search.py`.
