# `compare` missed a value in another column, and called new values renumbered

**Found by** the comparisons tester. $5,000 moved from the landlord's column to the tenant's, in a row with a page break, and no change was listed.
"Hourly rate: 12 USD" to 15 was `renumbered`. "Schedule 2" to "Schedule 3" followed the renumbering of the unrelated section 2.

**Causes.** A page break ended a table row, so its borders counted as layout. Any number with a sibling anywhere was a label. One set of pairs of numbers served every reference.

**Fix.** Only a line break ends a row, and a value in another column is one change that shows the value. Labels form sequences of consecutive numbers. A label is `renumbered` only if its sequence starts with the same number in both versions,
and an item was inserted, deleted or moved before it: a value starts its own sequence, so that start changes with it. A reference has the type only if every heading that it can name became the heading that it names now,
and no other document's name is beside it. "Article 3 shall" and "12 USD" are no headings, for citations and locations too.

**Cost.** Some true renumberings are now `replaced`. A script inserted a section 2 in 31 CUAD contracts and raised the later numbers and references:

| Rules | `renumbered` | `reference_renumbered` | `replaced` |
|---|---|---|---|
| 0.3.0 | 927 | 289 | 165 |
| Sequences alone, which a missed heading breaks | 607 | 166 | 608 |
| **Chosen:** also a section at most three after a renumbered one, with the same offset | 841 | 218 | 322 |

**Wrong tests.** The property test first expected `replaced` for a value in another column, which can also be a deletion and an insertion. The unit test's first version expected `replaced` for "Article 3 shall survive" to "Article 4" after a new section, which does follow the renumbering.

**Tests.** `src/comparison/comparison_test.cc`, `tests/comparison/test_planted_edits.py`.

## References to statutes

The tester of the clients' fixes got `reference_renumbered` for "Article 3 GDPR", "§ 3 BGB" and "Section 3, Housing Act 1988" when the file's own section 3 became 4. Only a preposition marked another document.
Now an adjacent acronym, a statute's title and "the Agreement dated" do too. An own reference beside an acronym is then `replaced`, which hides nothing.
A keyword that the headings lack is no evidence, since most headings have only a number. Test: `ChangedValueIsNeverRenumbered`.
