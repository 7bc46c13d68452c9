# A PDF's watermark was left out without a warning

**Found by** the clients' tester.

**Symptom.** LibreOffice's PDF of a Word file with the watermark "DRAFT" read as a final text, without a warning.

**Cause.** LibreOffice draws the letters as polygons. Only curves counted as outlined text.

**Fix.** A filled path of four or more large shapes gives a warning. The word itself is not read; the Word file gives it.

**Second fix.** The polygons alone are turned to their least height, drawn in black and recognized as one line. A confident reading is written once, as other rotated text is. The warning remains for an uncertain one, and for a path that is white or that a later fill can cover.

**Failed attempts.** With its own proportions, a stretched "CONFIDENTIAL" was not read, so each polygon now gets a fixed width. "Do not copy" in small letters is uncertain either way.

**Tests.** `test_watermark_of_polygons_has_a_warning`, `test_watermark_of_libreoffice_is_read_once`.
