# The citation check cut a partly redlined amount

The client tester found that a redlined "€20 000" confirmed "€20", that "[deleted: $2] [inserted: $3] million" confirmed "previously $2", and that a changed "£6,000" had no match.

**Cause.** Accepting changes left runs of spaces inside an amount. Earlier amounts were read from the notation itself, whose brackets ended them.

**Fix.** Amounts are read from the text with all changes accepted, or all rejected, without those runs.

**Cost.** One more pass over each document. Quotations are matched as before.

**Test.** `TrackedChangesTest.PartlyChangedAmountIsReadWhole`.
