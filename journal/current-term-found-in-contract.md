# An amendment's current term was found in its contract

**Found by** the second tester of the citation fixes. An amendment raised the rent to $4,500, and the lease's $4,000 confirmed "The amendment sets a revised $4,000 rent", "rent starts from $4,000" and "sets the rent at $4,000, leaving the deposit unchanged". A redline's deleted fee confirmed "The revised $100 late fee applies". Release 0.2.2 confirmed them too.

**Cause.** [The rule for replaced and unchanged terms](replaced-term-reported-missing.md) took every "from" and "revised" before a citation, and "remains" anywhere in its clause.

**Fix.** "From" needs a word of change in its clause, or a later "to". "Revised" after an article is an adjective. The verb of a condition, or of a phrase with "leaving", counts only there.

**Cost.** A replaced term after "from" and an unlisted verb, without "to", has no match.

**Open.** "The amendment keeps the rent at $4,000" is still confirmed by the lease. It has the form of the true "keeps the deposit at $8,000", and the check does not know which term an amount belongs to. "The lease and the amendment both set" needs a match in only one, and "stays" or "leaves" in another sense still counts.

**Tests.** `DocumentNamesTest.CurrentTermOfAnAmendmentIsNotFoundInTheContract`, `TrackedChangesTest`; an expected failure in `tests/test_known_answers.py`.
