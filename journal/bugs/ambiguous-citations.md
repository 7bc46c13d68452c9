# An ambiguous number or name confirmed a citation

**Found by** the verifier of the last fixes of 0.2.1, and by reading the matcher for more of the kind. "€1.859 per litre" confirmed "€1,859", "$250 180 days" was $250,180, and "Section 3 of the Lease" matched lease-amendment.pdf.
Also confirmed: "refundable" by "non-refundable", "five days" by "forty-five days", "can" by "can't", "1-2%" by "1/2%", a checked box by an empty one, "€2" by "€2 Mrd.", and "Section 3 of the Housing Act" by the lease's Section 3.

**Cause.** The parser chose one reading of each separator. A document was known only by the words of four letters that no other name has, so lease.pdf and nda.pdf had none. A quotation's words ignored all punctuation and marks.

**Fix.** A number whose separator has two readings is confirmed only by the same spelling. A stated name is compared with all words of the names, and an amendment is not its contract. A quotation cannot start or end inside a term.
Choosing the reading by the document's language was rejected, because English contracts have continental numbers.

**Cost.** "€50,000" is no longer found in "€50.000", nor "€12,500.50" in "12 500,50 €" with a plain space. Words around a dash without spaces count as one term.

**Tests.** `AmbiguousSpellingConfirmsOnlyTheSameSpelling`, `OtherMagnitudeOrPartOfATermIsNotFound` and `NameThatDocumentsShareDoesNotMatchTheOtherDocument` in `citation_check_test.cc`, and `tests/answers/test_citation_digit_groups.py`.
