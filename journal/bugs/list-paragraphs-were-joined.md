# The page joined a list item's paragraphs, and exports had wrong notices

**Found by** the conversations tester. "12" and "30 days" in two paragraphs of one item read "1230 days" on the page, in Copy and in Word.
The export of an answer over a matter said that no file was attached, and that of a follow-up lacked the file's warnings.

**Causes.** The lexer gives an item's paragraphs the type of inline text. The earlier property test removed all white space before it compared. A style sheet hid the notice, and an export copied only its own turn.

**Fix.** They are rendered as paragraphs. The turn's state hides the notice. An answer's export has the cards of all files up to its turn. Copy keeps the "-" of "- EUR 5" and "- (200)".

**Tests.** `tests/web/test_web_page_markdown.py`, `tests/comparison/test_exports.py`, `tests/web/test_web_page_matters.py`.
