# A right-to-left PDF had reversed brackets and comparison signs

**Found by** a tester, as a lead, and reproduced with Hebrew and Arabic PDFs from LibreOffice and Chromium.

**Symptom.** "(a)" read ")a(", and "< 500" read "> 500", without a warning.

**Cause.** The reader mirrored each such character of a right-to-left run, as is right if the PDF names the displayed shape. Chromium names the typed character in an ActualText, and LibreOffice in its font's Unicode map.

**Fix.** A character from an ActualText, or of a PDF whose producer is LibreOffice, is not mirrored. All 8 test lines of both programs then have the right characters; one from LibreOffice has a space before a bracket.

**Rejected.** The side on which a bracket touches its word would not depend on the producer, but cannot decide "<".

**Limit.** Word's own PDFs were not available. A LibreOffice PDF whose producer another program has rewritten reads as before.

**Tests.** `tests/documents/test_documents_pdf_direction.py`.
