# A passage lost the ">" of a quoted mail

**Found by** the clients tester, first by reading. A rejected offer then read as the sender's own words.

**Cause.** A passage could start at any sentence, and only a line's start has the marker.

**Fix.** A quoted line is a row for the sentence splitter, as a table's is. A search passage that would start inside a longer one starts at its marker instead.

**Failed attempt.** Not ending a passage inside a quoted line made one passage of a whole mail whose lines end inside sentences.

**Limit.** A passage can start more than 2,000 bytes into one quoted line, and a selected passage more than 400.

**Test.** `PassageSplitterTest.StartsAQuotedLineAtItsMarker`.
