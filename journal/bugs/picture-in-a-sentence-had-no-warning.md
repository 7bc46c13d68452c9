# A handwritten value in a small picture had no warning

**Found by** the review of the journal's limits.

**Symptom.** A PDF with "The fee is $" and a picture that OCR cannot read gave the text without the amount, and no warning. A Word file has `[not read: picture]` there.

**Cause.** Every small illegible picture [counted as a signature or a logo](logos-and-colours-gave-warnings.md).

**Fix.** One between two words of a line, or beside a currency sign, gets the warning for pictures without legible text.

**Failed attempt.** Warning for every picture that follows a word also warned for a logo at the end of a line, and failed `test_logo_has_no_warning`. A picture after "Amount:" has the drawing of one after "Signed by:", and still has no warning.

**Test.** `test_illegible_picture_inside_a_sentence_has_a_warning`.

## After a label

A picture after a label with a colon now gets the warning, unless the label is that of a signature, such as "Signed by:". A signature after "Tenant:" gets it too. Tesseract still cannot read the handwriting.
Test: `test_illegible_picture_after_a_label_has_a_warning_unless_it_is_a_signature`.
