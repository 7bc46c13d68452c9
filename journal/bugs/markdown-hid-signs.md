# The page changed numbers and hid signs

**Found by** the clients' tester. "12940." read "940.", `120*80*15` read "1208015", and `>$100,000` and `[***]` lost their signs. Thousands of nested levels overflowed the stack.

**Cause.** CommonMark's rules were applied to text copied from a contract, and a list's marker was wider than its padding.

**Fix.** `markdown_lexer.js` hides from the lexer every `*` that is not at a word's edge or, if single, is beside a number, and every `_`, `~`, `&` and backslash.
Block quotations and underlined headings are off. A list shows its markers as written, in a padding that fits them. Markup deeper than six levels stays text.

**Cost.** Some real markup shows as written: `> quotation`, `_emphasis_`, `***both***` and `*Section 5*`. Two footnote marks that look like emphasis (`*Net price*`) are still read as such.

**Tests.** `tests/web/test_web_page_markdown.py`, with 3,000 seeded paragraphs from the sample contracts.

## Backticks as apostrophes

The client tester found that two backticks used as apostrophes or digit separators became a code span and vanished. A backtick between two letters or digits is now literal.
A code span that touches a letter therefore shows its backticks. Test: `test_backtick_inside_a_word_or_number_is_visible`.
