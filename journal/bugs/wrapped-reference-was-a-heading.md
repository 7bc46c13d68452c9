# A reference that wrapped before its number was read as a heading

**Found by** an independent test of `check` with planted defects.

**Symptom.** If a line ended at "in Section", as a PDF's can, `check` missed the missing section. `compare` called a changed number there a renumbering.

**Cause.** The pattern of references allows only spaces before the number. A number at the start of a line is a heading if it has a sibling, which a section's reference usually has.

**Fix.** Both commands first replace that line break with a space. The word must follow a preposition, a conjunction, a comma or a parenthesis, so that a title such as "Payment Schedule" does not join the next heading.
A reference that a page break divides is still missed.

The test showed a second miss: "Section 1.3 and under Exhibit B" counted as a section of that exhibit. A conjunction before "of" or "under" now ends the reference.

**Tests.** `ReadsAReferenceThatWrapsBeforeItsNumber` and `WrappedReferenceIsNoLabel` in `comparison_test`.
