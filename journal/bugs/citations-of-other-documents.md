# A section of another document was confirmed

**Found by** the tester of the answer fixes. "Under the Lease, Section 3" was found in the lease's amendment, "Section 3 of the Second Amendment" in the first one, and "Section 3 of the Sarbanes-Oxley Act" in a contract.
"five days" was found in "forty-" and "five days" on two lines, and "€12" in "€12 500" before a line that starts with "Hours".

**Cause.** Only a name after the citation counted, and only plain capitalised words in a statute's name. An amendment's number counted only as a digit in a file name.

**Fix.** A capitalised name directly before a section counts too, as does an amendment's number in its title. Statutes can have hyphens, years and parentheses, and can precede the section.
A hyphen joins words across a line end.

**Cost.** "Unlike the Lease, Section 3 allows pets" is looked up in the lease.

Names elsewhere in the answer were [fixed later](citation-source-ignored.md).

**Tests.** `SectionOfAnotherDocumentIsNotFoundInAnAmendment`, `SectionOfAStatuteIsNotFoundAmongAContractsOwn` and `LineEndDoesNotSplitATermOrANumber` of `CitationCheckTest`.

**Superseded.** The check [no longer reads the answer's wording](citations-state-their-location.md).
