# A search gave deleted text as current

**Found by** the tester of clients.

**Symptom.** A Word redline's deletion crossed a page break. A search returned its second half without the label, and the citation check confirmed a quotation of it.

**Cause.** Passages were split at each page break before deletions were recognized.

**Fix.** A page break inside a deletion counts at that deletion's end. The index is in memory, so stored files need no new upload. An answer by sections, which could start a section inside a deletion or a table's row, now cuts between them.

**Cost.** Such a hit has the page on which it starts. One deleted paragraph that exceeds a whole section is still divided.

**Tests.** `PassageSplitterTest.KeepsADeletionAcrossAPageBreakWhole`, `SectionBoundaryTest.SectionStartsOutsideADeletionAndARow`.
