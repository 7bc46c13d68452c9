# A file's own `Document:` line starts another document

**Reproduced by** the second tester of the citation fixes. A lease had the line "Document: Schedule B". For the text after it, "The lease sets a deposit of $8,000" and "Section 2 of the lease" had no match. Release 0.2.2 found the first. A file part is not affected.

**Cause.** The web page and `ask` send their files as plain text, in which that line is the documented separator. Repeated passages have the same boundary: the file counted as two documents, and only the passages before the line followed its name.

**Open.** The two lines have the same bytes. Requiring a file extension would join the documents of programs that follow the manual. The clients would have to send the boundaries, or change the file's text.

**Test.** An expected failure in `tests/test_known_answers.py`.
