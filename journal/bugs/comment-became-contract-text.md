# A private comment became contract text

**Found by** the comparisons tester. A comment whose author was "reviewer [Legal]", or that had a bracket and was anchored in a tracked insertion, was written into the redline for the other side.
A typed "[comment: at most $500]" was not compared. Accepted changes gained spaces ("non- exclusive"), an empty row and other numbers of footnotes and clauses.
The stress tester blocked every parsing thread with 2 MB of unclosed `[comment: a `.

**Cause.** Comments were rendered as text before changes were, and nothing distinguished the converter's brackets from the file's. The parser's fallback scanned to the end of the line from each marker.

| Option | Result |
|---|---|
| Typed ranges beside the text | The text passes through clients, prompts and records as one string. Each would need a second field, and records of 0.3.0 have none |
| A backslash before typed notation | Visible in quotations, and nodes of 0.3.0 would still read a comment |
| **Chosen:** U+2060 after the bracket of typed notation | Invisible, reversible, and right on nodes of 0.3.0 too |

**Fix.** The converter writes its own brackets as control characters, and one last pass over the outermost file's text escapes what only looks like them. A comment is never inside a change, and its author has no bracket or colon.
A space is added beside a change only where the accepted text has one. A deleted footnote takes no number, a comparison skips empty rows, and a wholly deleted paragraph of an RTF loses its mark.
The parser also reads the two forms that 0.3.0 wrote wrongly, and skips a line that has no closing bracket.

The property test's first run also found that "[7］" ended `compare` with an exception, because a word ended inside the fullwidth bracket. That is fixed too.

**Cost.** A text file that was saved from the converter's output now has plain text where it had changes; send it as `old_text` or `new_text` instead.
In a text that 0.3.0 converted, typed notation cannot be told from real notation, and its added spaces stay, until the file is uploaded again.

**Tests.** `tests/comparison/test_notation.py`, `src/citations/tracked_changes_test.cc`.

## A typed comment in a text file

An earlier bug's script attaches a `.txt` file with a typed "[comment by Ana: ...]", and requires that a quotation of it is not confirmed. It fails since this fix, and stays so.
A text file has no comments: its reader sees those words, as in a Word file's typed text, so their `origin` is `document`. Treating them as a comment would again hide them from `compare`.
The script's purpose holds for real comments, which `test_only_a_real_comment_has_that_origin` shows with both kinds of file.
`tests/documents/test_documents_notation.py` puts the notation in the fields of PDF, HTML, mail, RTF and ODT too.
