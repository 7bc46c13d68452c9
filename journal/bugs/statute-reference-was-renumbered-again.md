# A statute's reference was still called renumbered

**Found by** the last tester of the results' repairs.

**Symptom.** After an inserted clause, "Article 3 UK GDPR" to "Article 4 UK GDPR" was `reference_renumbered`. So were "Article 3 (GDPR)" and references with no-break spaces.

**Cause.** A reference was the file's own unless a pattern recognized another document's name. That pattern had been extended twice.

**Fix.** The default is reversed (`internal_references.cc`). A list of references is the file's own if "this" precedes it, or "hereof", "above" or "of this" follows it, or if both neighbours are ordinary words and its sentence names no statute, and no other contract after it, as in "Section 2, as amended, of the Loan Agreement". Parentheses after it must have the title of one of the file's headings.

**Cost.** A clause was inserted in 30 CUAD contracts, and the later numbers were raised. Of 373 references that had been `reference_renumbered`, 49 became `replaced`; nearly all of those are the file's own, such as "the Section 3(a) Amount". Seven others became `reference_renumbered`, rightly.

**Rejected.** Requiring "hereof" or "of this" would make the commonest form, "under Section 4.", a replacement.

**Tests.** `ComparisonTest.ChangedValueIsNeverRenumbered`, `ReferenceAmongOrdinaryWordsIsRenumbered`.
