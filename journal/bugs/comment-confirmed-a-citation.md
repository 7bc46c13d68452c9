# A Word comment confirmed a citation

**Found by** the clients' tester. An amount, a section or a quotation that only a comment proposed was confirmed. A comment inside "$3 million" confirmed "$3". A true quotation across a comment, or across the `>>` lines of a mail, had no match.

**Cause.** The check read the converter's `[comment by …]`, and `>>`, as words of the document.

**Fix.** Comments have their own index, which is searched only if the answer mentions a comment, a reviewer or a proposal. Quote markers of any depth are skipped.

**Cost.** The true "Ana asks for $9,000" has no match without such a word.

**Tests.** `test_comments_and_quote_markers_are_not_document_text`.

**Superseded.** The check [no longer reads the answer's wording](citations-state-their-location.md).
