# `compare` missed a value's change of column between tabs and a table

**Found by** the clients tester. Release 0.3.0 has it too.

**Symptom.** A fee moved from "Landlord" to "Tenant". Between a Word file that aligns the table with tabs and its PDF, or a version with a real table, no change was listed.

**Cause.** Borders in only one version are layout, and columns were compared only between two tables of tabs.

**Failed attempts.** Each cell got its column below the table's heading, for both kinds of table, and a difference was a change. That listed 76 of 80 moved values in generated Word tables against their PDFs. The tester of the fix found false changes in unchanged PDFs: at default stops, a short label needs two tabs. Listing only values with too few tabs found 36 of the 80, but still had a false change after a long label, as in a total row. In both cases, a real move has the same text.

**Change.** Such a difference gets a warning that names the first row. That is no fix. It needs the same headings with one tab between them, no row with more tabs, and no tab before the row's label.

**Cost.** Those unchanged PDFs have the warning too.

**Tests.** `ComparisonTest.ComparesTheColumnsOfTabsWithThoseOfBorders` and `WarnsOfEachColumnChangeOfAWideTableWithTabs`. The expected failure is in `tests/known_bugs/test_known_comparisons.py`.
