# A chart's markers were read as ticks and crosses

**Found by** the tester of the converters' fixes.

**Symptom.** A scatter chart became a table of `✗` beside the labels of its axis, and a small line chart became `✓`.

**Cause.** Any cross or tick at the height of some text was an icon.

**Fix.** If one cross of a page is in no line of text, none is read, and those in a line give the warning about small pictures. A tick's right arm must be wider than its left.

**Test.** `test_drawn_icon_is_read_or_has_a_warning`.
