# A tick between two lines was left out without a warning

**Found by** the second tester of the converters' fixes.

**Symptom.** A tick that was centred in a table row of two lines read as an empty cell, while the ticks of other rows were read.

**Cause.** Icons in no line of text were ignored.

**Fix.** A tick or cross there gives the warning about small pictures. It is still not read.

**Cost.** A chart of crosses gets the warning too.

**Failed attempt.** Reading a mark that is centred between two close lines also read a chart's three markers, at heights between its axis labels, as `✗`, and removed the page's warning.

**Tests.** `test_tick_between_two_lines_has_a_warning`.
