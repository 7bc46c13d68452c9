# A court caption was divided between two signature blocks

**Cause.** Rows that share a gutter form one block, and a block with two labelled fields on each side is read by columns. So the case number followed the left signature.

**Options.** Ending the block at a blank line, or where the sides have different line counts, would also separate the parties' names from their signatures. They have the drawing of a caption. Neither was built.

**Fix.** A "v." line or a divider of ")" or "§" identifies a caption. It ends at the widest vertical gap before the first field on the left, and is laid out as a block of its own.

**Limit.** This is a rule about words, not geometry. A caption with neither sign is still read by columns.

**Test.** `test_caption_precedes_both_signature_blocks`.

## Captions without two parties

"In re", "In the matter of" and a case, index or docket number now identify a caption too, together with a role such as "Debtor." Alone, a role also stands above the signature block of a security agreement.
The first version needed no role, and its tester found that a case number in a letter then separated two addresses from their telephone numbers.
Test: `test_caption_without_versus_precedes_both_signature_blocks`.

**Failed attempt.** A role such as "Deceased." without a case number passed the expected failure and the other tests. But it separated "Acme LLC, Debtor." and "First Bank, Secured Party." from their signatures, and was undone.
