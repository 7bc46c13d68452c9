# The citation check cut a partly redlined amount

The client tester found that a redlined "€20 000" confirmed "€20", that "[deleted: $2] [inserted: $3] million" confirmed "previously $2", and that a changed "£6,000" had no match.

**Cause.** Accepting changes left runs of spaces inside an amount. Earlier amounts were read from the notation itself, whose brackets ended them.

**Fix.** Amounts are read from the text with all changes accepted, or all rejected, without those runs.

**Cost.** One more pass over each document. Quotations are matched as before.

**Test.** `TrackedChangesTest.PartlyChangedAmountIsReadWhole`.

## Superscripts

The same tester found that a quoted "120 m²" did not match the converter's "120 m^2". A unit's "^2" and "^3" now equal "²" and "³". Test: `TrackedChangesTest.SuperscriptOfAUnitMatchesTheConverterNotation`.
