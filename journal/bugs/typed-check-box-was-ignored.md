# A typed check box counted as an omission

**Found by** the clients tester. "[X] Yes [ ] No" was confirmed for "[ ] Yes [X] No". A cell's quotation started after the "[ ]" of an unselected option, so the 2B model confirmed it.

**Cause.** In a quotation, any brackets without a digit stood for omitted words, and a document had no word for an empty box.

**Fix.** "[ ]", "[_]" and "[X]" are the words "☐" and "☒", and keep their line together in a passage. In a quotation, "[]" still marks an omission.

**Regression, found by the tester of that fix.** It rejected "shall [] pay", a box of three spaces and "[X]" for "☑", and missed "Yes[X]". Each is now read, as are "provide[ ]", "[_X_]" and the blank "[_____]", which that repair rejected.

**Tests.** The cases with "Sublet" in `citation_check_test.cc`, and `FieldExtractionTest.QuotationHasItsTypedCheckBoxAndTrackedSign`.
