# A PDF's table with one amount in each row lost its two columns

**Found by** the clients tester. Release 0.3.0 has it too.

**Symptom.** Amounts under "Debit" and "Credit" read as a plain list, so `compare` missed one that changed sides.

**Cause.** A table without rules needed a second row with two cells.

**Fix.** Two short headings above rows of only amounts are a table if several of those rows have one amount.

**Cost.** None known. Other lone values, such as words, still need a row with two cells.

**Test.** `test_lone_amounts_keep_their_column_below_two_headings`.
