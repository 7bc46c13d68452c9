# OCR read the cropped-away part of a picture

Found by the clients tester. A price that a Word file's picture no longer displayed read as current text.

**Cause.** The file stores the whole picture, and the reader ignored `srcRect` and VML's crop attributes.

**Fix.** `CropPicture` crops before OCR. It costs one more decoding and encoding of a cropped picture.

**Test.** `test_ocr_reads_only_the_displayed_part_of_a_picture`.
