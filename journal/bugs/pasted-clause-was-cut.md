# A pasted clause was cut

**Symptom.** In plain text, a clause of four or more sentences that the user pasted beside a contract lost sentences, as the contract did.

**Cause.** The scan from each end stopped at the first run of contract language. No classifier of lines can tell one contract's clause from another's.

**Fix.** Two other signs show such a clause. The scan also classifies up to eight deeper lines that can introduce one, and keeps everything up to the innermost that is the user's.
And a new head of the request probe recognises "the clause above" and its like, for which plain text is read whole. In cross-validation on the 8B, it found 115 of 120 such requests and flagged 1.25% of the others.
Classifying every line of both ends would take seconds, and keeping 8,000 bytes of each would exceed every selection step. A clause that nothing introduces or refers to is a part of the document.

**Tests.** `test_pasted_clause_is_never_cut` and `SelectorTest.KeepsPastedClauseUpToItsIntroduction`.
