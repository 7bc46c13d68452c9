# A file's own `Document:` line starts another document

**Reproduced by** the second tester of the citation fixes. A lease had the line "Document: Schedule B". For the text after it, "The lease sets a deposit of $8,000" and "Section 2 of the lease" had no match. Release 0.2.2 found the first. A file part is not affected.

**Cause.** The web page and `ask` sent their files as plain text, in which that line is the documented separator. Repeated passages have the same boundary: the file counted as two documents, and only the passages before the line followed its name.

**Fix.** The web page and `ask` now send each file as a text part with `is_file`. The message's text is the same, and stored conversations keep their boundaries.

**Limit.** In a program's plain text, the two lines have the same bytes. Requiring a file extension would join the documents of programs that follow the manual. A message that the template or the tokenizer rewrites is also split as plain text, because its parts' offsets no longer apply.

**Tests.** `test_document_line_inside_a_file_starts_no_document`, its `_in_ask` variant, and `test_ask_has_the_prompt_of_plain_text`.
