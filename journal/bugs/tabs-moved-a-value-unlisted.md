# `compare` missed a value that tabs moved

**Found by** the tester of comparisons.

**Symptom.** "Freight<tab>$500" and "Freight<tab><tab>$500" were equal, although the amount passed from the buyer's column to the seller's.

**Cause.** Tabs were spacing.

**Fix.** In consecutive lines with tabs, of which one has two cells after its first, a cell's first word has a column. An aligned word is `replaced` if its column and the tabs before it both differ. So filling an empty cell, or adding a column, does not list the other values.

**Cost.** A tab that only realigns such a table is listed too, because the text has no tab stops.

**Second fix.** A longer label with one tab fewer was listed. The word's tab stop, at 8 characters each, must now differ too.

**Tests.** `ComparisonTest.ReportsAValueThatTabsMoveToAnotherColumn`.
