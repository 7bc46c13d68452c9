# Paging `input_items` repeated items

**Found by** the clients' tester. Twenty turns with one call ID gave 78 of 60 items.

**Cause.** A call's item ID came from its call ID, and is the cursor of a page.

**Fix.** A repeated call ID gets an item ID from its index.

**Cost.** None.

**Test.** `test_input_items_have_distinct_ids_if_turns_share_a_call_id`.
