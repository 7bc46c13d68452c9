# White text on a dark background was left out

**Found by** the tester of the document fixes, with files from LibreOffice.

**Symptom.** White text in an ODT's dark section, header or gradient, an RTF's row or shape, or over an HTML column or positioned box was left out as invisible.

**Cause.** A background that the reader did not see counted as white. LibreOffice's DOCX lacks those backgrounds, and the HTML reader looked only at ancestors.

**Fix.** Text is invisible only if the file has no such background. The ODT and RTF sources are searched for one before their conversion. HTML that omitted text and has a displaced box with a
background or a picture is read again. Outlines, shadows, large shapes in a header, column backgrounds and dark colour schemes count too.
Rendering the file to PDF was rejected: it would double the time, and depend on the same import.

**Cost.** In a file with such a background, invisible white text elsewhere is read, with a warning.

**Tests.** The tests of white text in `tests/documents/test_documents_appearance.py` and `tests/documents/test_documents_visible_text.py`.
