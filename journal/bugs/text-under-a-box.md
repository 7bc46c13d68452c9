# Text under an opaque box reads as current

Found by the clients tester. A price under a white correction box is read beside its correction, in DOCX, `.doc`, ODT and RTF, without a warning. The PDF export reads correctly.

**Cause.** These files store the position of the box, but not of the text. Finding the covered words needs a layout engine.

**Options.** LibreOffice could render the file, and the PDF reader could find the covered glyphs. That was not built: without the author's fonts its lines break elsewhere, so it would drop visible words,
and every DOCX with a floating signature would wait for LibreOffice.

**Fix.** The text stays, and a warning names the cause and the remedy. It needs an opaque shape in front of text that does not wrap around it, within the lines that the shape can reach. A picture counts only if it moves with its
paragraph and starts within the width of the text, so that logos give no warning.

**Test.** `tests/documents/test_documents_shapes.py`, in all four formats.
