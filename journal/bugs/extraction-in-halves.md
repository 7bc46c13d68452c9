# `extract` dropped a half's value without a warning

**Reproduced by** the second tester of the citation fixes, with scripted answers. For a document beyond the context limit, a list of parties had only the first half's items, and a later rent was dropped. The row had no warning.

**Cause.** Each field takes one part's value.

**Fix.** Release 0.2.3 added a warning for each field whose parts gave different values. Since 0.2.4, lists are joined in the document's order, also inside objects. A list counts as one value only if its schema forbids the joined one, as `maxItems` can, or if it is in an object whose other values differ.

**Cost.** An item that two parts spell differently is listed twice, and two equal items in different parts once. A small model can invent items for a part that has none. So a joined list has a warning. Stored results of earlier releases that have a list are extracted again, because not all show whether they are from parts.

**Failed attempt.** Failing the file unless one part had all items lost its other fields.

**Tests.** `test_extracted_list_has_the_items_of_both_halves`, `test_lists_are_not_joined_against_the_schema_or_across_different_objects`, `test_field_with_different_values_in_two_halves_has_a_warning`.
