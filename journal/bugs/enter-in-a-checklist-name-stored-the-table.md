# Enter in a private checklist's name stored its rules as a shared table

**Found by** the tester of the clients, in a matter's table editor.

**Cause.** The checklist's controls belonged to the table's form, so Enter submitted that.

**Fix.** They have no form owner, and Enter in the name saves the checklist.

**Cost.** None.

**Test.** `test_enter_in_the_name_of_a_checklist_stores_it_and_no_table`, which failed without the fix.
