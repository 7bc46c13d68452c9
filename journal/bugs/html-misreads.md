# HTML joined numbers, renumbered clauses and shifted columns

**Found by** the documents tester. "4.1" and "5%" in two padded spans read "4.15%", clauses (a) and (b) read 1. and 2., a hidden cell moved an
amount to another column, and SEC exhibits passed as raw markup.

**Cause.** The reader searched the `style` attribute for four substrings and applied no style sheet. A list of first tags decided what was HTML.

**Fix.** The reader computes each element's style: the cascade, selectors, media queries, variables, counters and generated content. Visibility,
gaps, raised text, list markers and table structure follow from it. Debian 12 has no library for that: litehtml needs a drawing back end, and
the others parse CSS 1. Text that a zero size, opacity, position or colour hides is left out too.

**Failed attempts.** Comparing a raised element's font with its parent's takes ordinary `vertical-align: top` text for a superscript; it is
compared with the preceding text. Of 150 random pages with lists, counters and hidden elements, 5 differed from Chromium's print, because
`counter-set` and `display` interact with `<li value>`; none does now.

**Cost.** 24 MB of styled HTML take 3.7 s instead of 1.4 s. There is no layout, so text that another box covers is read, and absolutely
positioned text is in the order of the source. A linked style sheet is not in the file, and gets a warning.

**Tests.** `tests/documents/test_documents_html.py`.
