# An amendment's current term was found in its contract

**Found by** the second tester of the citation fixes. An amendment raised the rent to $4,500, and the lease's $4,000 confirmed "The amendment sets a revised $4,000 rent", "rent starts from $4,000" and "sets the rent at $4,000, leaving the deposit unchanged". A redline's deleted fee confirmed "The revised $100 late fee applies". Release 0.2.2 confirmed them too.

**Cause.** [The rule for replaced and unchanged terms](replaced-term-reported-missing.md) took every "from" and "revised" before a citation, and "remains" anywhere in its clause.

**Fix.** "From" needs a word of change in its clause, or a later "to". "Revised" after an article is an adjective. The verb of a condition, or of a phrase with "leaving", counts only there.

**Cost.** A replaced term after "from" and an unlisted verb, without "to", has no match.

## A changed term that was called unchanged

In release 0.2.3, the lease still confirmed "The amendment keeps the rent at $4,000", also without an attached amendment. So it did for "The lease and the amendment both set $4,000" and "The amendment modifies the lease by setting a rent of $4,000".

**Cause.** A term that was called unchanged was looked up in every document, and any other in each document that its clause mentioned. One match sufficed.

**Fix.** An amount or a quotation that an amendment is said to leave is looked up only in the amendment. A contract that is only the object of an amendment's clause confirms no amount, unless the amount is called its own. "Both" needs a match in each document. An absent amendment replaces nothing.

**Cost.** The true "The amendment keeps the deposit at $8,000" has no match, unless the amendment repeats the amount. Accepting it when the amendment lacks the word "deposit" was rejected: "Section 3 is replaced: Tenant shall pay $9,000" lacks it too.

**Superseded.** The check [no longer reads the answer's wording](citations-state-their-location.md).
