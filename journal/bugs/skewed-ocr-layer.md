# A skewed OCR layer had split amounts and mixed lines

**Cause.** Glyphs within 4° of an axis were grouped as if they were parallel to it. At 2°, a word left its first baseline after 3 em, and a line reached the height of its neighbour.
Release 0.2.4 split 20 of 371 words of a synthetic page, as "$961,664.72" into "$961,66" and "4.72", and mixed the lines.

**Fix.** `DeskewOcrLayer` rotates the layer by the mean direction of the steps between its glyphs. The text matrix would not do: its angle is stored in whole degrees, and a layer can have upright words along a skewed line.

**Test.** `test_skewed_ocr_layer_keeps_its_words_in_order`.
