# A citation was found outside the document that the answer names

**Found by** the tester of the answer fixes. "The lease sets a fee of $75" was found in the amendment, and "Section 1 of the Amendment" in a lease that was sent alone.

**Cause.** Only a name beside the citation restricted the lookup. One elsewhere chose among the documents with a match. A missing amendment was not noticed, because one file often has both.

**Fix.** The lookup is restricted by the narrowest context that names a source: the clause, the clauses that it continues, the table's column and row, or the line that introduces the list or section.
A source is a subject, a label, or follows a preposition such as "under". Other mentions in that context widen the lookup. Titles count as names. An amendment inside a file is a text of its own,
so an amendment that is neither a file nor such a part is absent. So is a "Guaranty" or "Purchase Agreement" with which no document describes itself.

Restricting by any word of a file name in the sentence was rejected: with rent-roll.xlsx it would miss "The rent is $4,000", and with any amendment "You can terminate the lease for $75".

**Cost.** An answer that calls a lease with its amendment "the lease" gets a miss for the amendment's amounts. The rules are for English. A lease is looked up in its whole file, with the amendments that the file holds,
and an amendment that is sent alone can confirm words and amounts of its lease, which it often recites.

**Superseded.** The check [no longer reads the answer's wording](citations-state-their-location.md).
