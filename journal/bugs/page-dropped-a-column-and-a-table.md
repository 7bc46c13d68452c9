# The page dropped a checklist's column and an answer's table

**Found by** a tester, as leads.

| Symptom | Cause | Fix |
|---|---|---|
| Adding a checklist dropped a column that differed from another only in its type | The key for duplicates lacked the type | It is the key that identifies a column in an edit |
| A second click or Enter stored a checklist twice | The list of names was read only after the first save | The button is disabled during a save |
| **Save table for Excel** omitted a second table that the page shows as text | Only `table` elements were exported | Each of its lines is one cell, since its columns are uncertain |

**Cost.** None.

**Tests.** `test_checklist_is_stored_once_and_keeps_columns_that_differ_in_type` and `test_spreadsheet_has_the_lines_of_a_table_that_is_shown_as_text`.
