# A footnote was on the last page

Found by the clients tester. `extract` gave a value in a footnote of page 1 the last page.

**Cause.** The DOCX reader appended all notes after the last page break.

**Fix.** A footnote goes to the last boundary between paragraphs or tables on its page. So it precedes its reference if that paragraph continues on the next page.

**Second fix.** A page without such a boundary kept its notes at the end, and notes whose numbers restart followed their section. One function now positions all footnotes: at the last boundary
between blocks, else between rows or lines, else between sentences, else at the page break. A split sentence is the smaller error, because a wrong page is silent.
The test for tables showed a second cause: all page breaks of a row preceded it, so a cell that spans pages was wholly on its last one. They now stay in the cell.

**Tests.** The footnote tests of `tests/documents/test_documents_edits.py`.
