# The citation check confirmed deleted text

**Found by** the clients' tester. In a redline, a struck-out clause and a deleted $100 were found, and "Notice is ninety days" was not found across its change.

**Cause.** The converter's notation was indexed as ordinary words.

**Fix.** The check, and the search for an extracted field's page, read a copy with the changes accepted and the same offsets. The check reads the redline too if the answer presents the citation as deleted.

**Cost.** A copy of each document during the check. An answer that lists deletions under a heading, without such a word in each sentence, gets misses.

**Test.** `TrackedChangesTest.CitationIsFoundOnlyInTheCurrentText`.

**Superseded.** The check [no longer reads the answer's wording](citations-state-their-location.md).
