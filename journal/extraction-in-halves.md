# `extract` dropped a half's value without a warning

**Reproduced by** the second tester of the citation fixes, with scripted answers. For a document beyond the context limit, a list of parties had only the first half's items, and a later rent was dropped. The row had no warning.

**Cause.** Each field takes one part's value.

**Partial fix.** The row has a warning for each field whose parts gave different values.

**Open.** Lists are not joined. The result could violate `maxItems` or `prefixItems`, a small model invents items for a part that has none, and a field has only one page.

**Tests.** `test_field_with_different_values_in_two_halves_has_a_warning`; an expected failure in `tests/test_known_answers.py`.
