# Token IDs differed for recent characters

**Found by** the engine's tester, in 96 of 1,596 blocks of code points.

**Cause.** `tokenizers` splits by Unicode 16, and Debian's PCRE2 has Unicode 14, for which about 10,000 characters are unassigned. The lead missed a second cause: its NFC has the tables of Unicode 9, so it does not reorder 108 later marks.

**Fix.** The pattern runs on a copy in which each recent character is an older one of the same category and size. NFC treats the later marks as boundaries. The ranges come from comparing both libraries on every code point.
Adding ranges to the pattern would have needed a parser for its classes. Debian's Oniguruma is as old as its PCRE2.

**Cost.** One copy of the text for each pattern. A prompt with such characters has other tokens than before; stored records keep theirs.

**Test.** `test_every_code_point_matches_tokenizers`.
