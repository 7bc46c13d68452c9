# A read that overlapped a replacement had neither version

**Found by** the load tester, in three forms.

| How it showed | Cause | Fix |
|---|---|---|
| A complete list had 22 of 24 tables | The new version was newer than the first page, and the old one was erased before its page | After a list of all files, or of one that is gone, the node applies the change logs and lists the changed files, up to 10 times |
| A complete search had no hit | It dropped a file that vanished during its wait or its read, and added no successor | It selects its files again, within the same deadline |
| With two nodes off, a table's read got 503 | The read of an erased part cannot tell "not found" then, and only that is repeated | The blob's marker decides |

**Cost.** One more read of the local registry after such a list.

**Tests.** `test_first_list_has_the_tables_that_are_edited_during_it`, `test_complete_search_has_a_version_of_a_file_that_is_replaced_meanwhile` and `test_table_is_readable_during_verdicts_with_two_of_five_nodes_off`.
