# The citation check misjudged a quoted redline, and fullwidth parentheses

**Found by** the clients tester and the tester of the citation fixes.

**Symptom.** The verbatim "[deleted: $900] [inserted: $950]" was "only in deleted text", while an invented "[inserted: ten] years" was confirmed. "($5,000)" did not match "（$5,000）".

**Cause.** Brackets without a digit counted as an omission, and any match with a deletion's label counted as deleted. Only ASCII parentheses enclosed an amount.

**Fix.** A change's label and text are compared. The quotation is confirmed if its current words, at least one, are also exactly those of the matched range. `extract` looks up a quotation's current text. Both kinds of parenthesis are equal.

**Changed test.** `OnlyTheCurrentTextConfirmsACitation` required the verbatim quotation to be unconfirmed. It now requires that of a deletion alone, and of one that is cut.

**Tests.** `TrackedChangesTest.QuotedNotationMustEqualTheDocuments`, and the cases with "（" in `citation_check_test.cc`.
