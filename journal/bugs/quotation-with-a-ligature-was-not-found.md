# A true quotation was not found in text with a ligature or a soft hyphen

**Found by** the clients tester. Release 0.3.0 has it too.

**Symptom.** The citation check rejected a quotation if the file had a ligature, decomposed accents, a soft hyphen or a zero-width space in one of its words.

**Cause.** Words were compared by their code points, and an invisible character ended a word.

**Fix.** Keys have composed accents and no ligatures. A quoted word also matches consecutive words with only invisible characters between them.

**Rejected.** Dropping those characters would lose the matches of files that have one in place of a hyphen or a space.

**Cost.** None known.

**Test.** `CitationCheckTest.QuotationMatchesAnEquivalentSpelling`.
