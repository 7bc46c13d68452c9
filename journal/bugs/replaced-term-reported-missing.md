# A term that an amendment replaces was reported as missing

**Found by** the tester of the citation fixes. In "The amendment raises the rent from $4,000 to $4,500", the lease's $4,000 had no match. Nor had "the deposit remains $8,000", "The amendment procedure is in Section 4", or a redline's "$80 instead of $100". Release 0.2.2 found them.

**Cause.** [The fix for named sources](citation-source-ignored.md) looks up every citation of a clause in the document that is its subject. A sentence about an amendment usually cites the amended contract too.

**Fix.** If the source is an amendment, a citation that is presented as replaced or unchanged is looked up in every document. The same rule lets a replaced value match a redline's deleted text. "The lease and the amendment" was also split into two clauses, of which only the second counted; it is now one phrase.

**Cost.** "The amendment keeps the rent at $4,000" was confirmed by the lease, so [the rule for unchanged terms now covers only sections](current-term-found-in-contract.md). The rule is a list of words, so other wordings still have no match. Nor has the second amount of "The lease costs $4,000 and supplies cost $340", or "Section 1 of the Rental Agreement" in a file titled "Office Lease".

**Superseded.** The check [no longer reads the answer's wording](citations-state-their-location.md).
