# The citation check confirmed "page 1" in a long file without page breaks

**Found by** the clients tester. Release 0.3.0 has it too.

**Symptom.** "Page 1" was confirmed for a clause on page 3 of a Word file from LibreOffice.

**Cause.** A text without page breaks counted as one page.

**Fix.** It does only if it fits on one page of small print. Otherwise no page is confirmed.

**A regression of the first version,** found by the tester of the fix. With the limits of `compare`, 4,000 bytes and 60 lines, a PDF with one full page lost its confirmation. A Word file of up to four pages has the same text, so its "page 1" is confirmed again. The first test had 100 line ends, and now has 120.

**Cost.** "Page 1" is not confirmed in a PDF whose only page has over 12,000 bytes or 100 lines.

**Still open.** `extract` and reviews give page 1 for such a file, as their manual says. An empty page there means that no passage confirms the value, so programs would misread one. No fix was built. `tests/known_bugs/test_known_results.py` has the expected failure.

**Test.** `CitationLocationsTest.LongTextWithoutPageBreaksConfirmsNoPage`.
