# Word, RTF and ODT files gave changed numbers and hidden text

**Found by** the documents tester, with 18 small files. None had a warning about its fault.

**Symptom.** In RTF and `.doc`, "Section 2.02" read "Section II.02", WordPad's "a., b." read "3., 4.", and a stored "clause 14.2" read
"Error: Reference source not found". An ODT's hidden sections read as current. A DOCX lost "3/8" and "£" from fields, gave white text
in tables and the notes of hidden references, counted merged cells' numbers twice, and had "$12,500" split by a comment or a text box.

**Cause.** LibreOffice 7.4's conversion to DOCX recomputes fields, drops legal numbering, and has no equivalent of a hidden section.
The DOCX reader lacked the rules above, and took any table or picture for a dark background.

**Fix.** The input of LibreOffice is rewritten (`office_import.h`):

| Format | Rewriting |
|---|---|
| RTF | A field becomes its stored result. A stored label replaces the computed one. A paragraph is appended, because the last loses its level |
| `.doc` | A computed field gets a type that imports as its result |
| RTF and `.doc` | Legal numbering and "never restart" travel as the level's alignment and suffix, which survive the conversion |
| ODT | Hidden sections, paragraphs and text are emptied; a condition without a stored result is evaluated. A field becomes its stored result |

The DOCX reader computes EQ, SYMBOL and button fields, compares text with the shading behind it, postpones comments and text boxes,
restarts notes, inherits headers, and removes only page fields from them. A long merged cell is repeated for at most 2,000 bytes.
A TIFF whose chain of pages breaks gets a warning.

**Rejected.** In the sandbox, LibreOffice did not save the results of conditions after a layout or an update of its fields.
A reader of our own for each format would replace far more than these rules. Typing an RTF's labels as text and removing
its lists would double the labels that come from styles. Matching legal levels by their templates confuses two lists with one template.

**Cost and limits.** One more pass over the file. Without layout, white text within reach of a floating picture is read, with a
warning. Word 95 files, and conditions with arithmetic or database fields, get only a warning. Word was not available: the test files follow the specifications.

**Tests.** `tests/documents/test_documents_office.py`; each failed before the fix.
