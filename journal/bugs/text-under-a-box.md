# Text under an opaque box reads as current

Found by the clients tester. A price under a white correction box is read beside its correction, in DOCX, `.doc`, ODT and RTF, without a warning. The PDF export reads correctly.

**Cause.** These files store the position of the box, but not of the text. Finding the covered words needs a layout engine.

**Open.** No fix was attempted. The expected failure is `test_text_under_an_opaque_box_is_omitted`.
