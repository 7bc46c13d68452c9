# A passage lost the ">" of a quoted mail

**Found by** the clients tester, first by reading. A rejected offer then read as the sender's own words.

**Cause.** A passage could start at any sentence, and only a line's start has the marker.

**Fix.** A quoted line is a row for the sentence splitter, as a table's is. A search passage that would start inside a longer one starts at its marker instead.

**Failed attempt.** Not ending a passage inside a quoted line made one passage of a whole mail whose lines end inside sentences.

**Cost.** Such a passage can be up to 2,000 bytes longer.

**Limit.** A passage can start more than 2,000 bytes into one quoted line, and a selected passage more than 400.

**Test.** `PassageSplitterTest.StartsAQuotedLineAtItsMarker`.

## Long lines

**Fix.** The mail reader divides a quoted line of over 400 bytes into lines with its marker, at a sentence's end or else between two words, and never inside a change. That serves search and selection alike.

**Regressions of the first version,** found by the tester of the fix. A line ended in "$500 U.S. Dollars", which then confirmed Canadian dollars, so none ends within four words after a number. `compare` listed each moved marker, and now ignores one if the next word has the same depth in both versions.

**Rejected.** A marker before a hit's text would make it differ from the bytes between its `begin` and `end`.

**Still open.** The limit above remains for a text file, which is never rewritten, for a mail that an earlier release stored, and for a line that has a number every few words.

**Tests.** `test_each_part_of_a_long_quoted_line_has_its_marker` and the test after it.
