# A search gave a Word comment as the contract's text

**Found by** the clients tester. A hit was "7.2 The Tenant may install a logo for $900 a year.]", from a comment that proposed it, and the citation check confirmed it.

**Cause.** Sentences, search passages and sections avoided the inside of a tracked deletion, but not that of a comment.

**Fix.** All three use `ListDeletionsAndComments`.

**Cost.** A long comment makes a long passage, of which only the first 400 bytes rank it in a selection.

**Test.** `TrackedChangesTest.NoPassageStartsInsideADeletion`.
