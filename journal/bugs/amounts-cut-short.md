# An amount was confirmed by a part of another

**Found by** the tester of the model and selection fixes.
"$2" was found in "$2 million" when a line ended between the two, and the right "$2 million" was not. "€50" was found in "€50 000" and "€50.000",
"US$500" in "$500 CAD", and the quotation "cap is $2" in "$2 bn".

**Cause.** An amount allowed exactly one space before its magnitude, no digit groups but commas, and no currency code after a symbol. Quotations had a second, shorter list of magnitudes.

**Fix.** One pattern for magnitudes and digit groups serves both, through `ContinuesNumber`. A word may follow any white space, but a single letter only on the same line, because "B." can start a heading.
A fraction or "hundred" after a number is compared as text. That rule first took the date in "$1,500 3/1/2027" for a fraction, as a later tester found.

**Cost.** "$25 100 copies" reads as $25,100, and "€1.125" as €1,125.

**Tests.** `PartOfANumberOrOtherDollarIsNotFound` and `WrappedOrGroupedNumberIsFound` in `src/citations/citation_check_test.cc`.
