# Drawn ticks and crosses were left out

**Found by** the clients' tester, in a browser's PDF of SVG icons.

**Symptom.** `| Flood | ✗ |` read `| Flood | |`, without a warning.

**Cause.** A small path counted only as the mark of a check box.

**Fix.** In a line of text, a stroke with a short and a long arm reads ✓, and two crossing strokes read ✗. Any other icon there, such as a filled one, gets the warning about small pictures.

**Test.** `test_drawn_icon_is_read_or_has_a_warning`.
