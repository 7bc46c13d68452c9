# A PDF's watermark was left out without a warning

**Found by** the clients' tester.

**Symptom.** LibreOffice's PDF of a Word file with the watermark "DRAFT" read as a final text, without a warning.

**Cause.** LibreOffice draws the letters as polygons. Only curves counted as outlined text.

**Fix.** A filled path of four or more large shapes gives a warning. The word itself is not read; the Word file gives it.

**Test.** `test_watermark_of_polygons_has_a_warning`.
