# The citation check read a list's label as a magnitude

**Found by** the clients tester. Release 0.3.0 has it too.

**Symptom.** "a) $500 b) $700" confirmed "$500 billion" and not "$500". So did "A: $950 B: $1,100", and "$500 M&A fee" confirmed "$500 million".

**Cause.** Any "k", "m" or "b" after an amount and a space was its magnitude.

**Fix.** The letter is a label if it and the previous letter have the same delimiter, each directly before an amount, with no parenthesis between them. A capital before "&" starts a term. Amounts, quotations and `extract` share the rule.

**Regressions of the first version,** found by the tester of the fix. It took "M-3" for a term like "K-1", which misread "$5 M-3 year term" and some ranges. It needed no amount after a label, so "4(l)" and "P&L:" preceded "m)" and "M:". Both rules were removed.

**Rejected.** Ending the magnitude before any ")" or ":" would misread "(about $5 b)".

**Still open.** "$200 K-1", "a) rent $500 b) heat" and "$300 K Street" have the form of a magnitude. `tests/known_bugs/test_known_results.py` has the first two.

**Cost.** None known.

**Test.** `CitationCheckTest.LetterOfALabelOrATermIsNoMagnitude`.
