# A changed letter inside a moved clause was not listed

**Found by** an independent test of `compare` with planted edits.

**Symptom.** A moved clause whose "rating: (A)" became "(B)" was reported only as moved. "Selected option: (a)" to "(b)" was reported as a renumbering.

**Cause.** A letter in parentheses after a colon counts as a list label, and the report omitted every renumbering inside a move.

**Fix.** The report omits only the moved section's own number, so a false label can no longer hide an edit later in the clause. A letter that ends its clause is no label.

**Cost.** A moved section lists the new number of each of its subsections.

**Tests.** `ReportsAChangedLabelInsideAMovedClause` and `LetterWithoutAListItemIsNoLabel` in `comparison_test`.
