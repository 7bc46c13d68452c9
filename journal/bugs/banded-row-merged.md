# A banded row's mark was in every column

**Found by** the clients' tester, in LibreOffice's PDF of Word's table style "Light List".

**Symptom.** `| Doors | | X |` read "Doors X" three times, without a warning.

**Cause.** The style omits the inner rules of every second row, and such a row between ruled ones was divided only at amounts.

**Fix.** It is also divided if a phrase after a wide gap has the left edge or the centre of a word in another row.
If no other row lacks its rules, that phrase must be a mark of up to three bytes: without that condition, a merged "Ana 1 May" was divided.

**Test.** `test_mark_in_a_banded_row_without_inner_rules_keeps_its_column`.
