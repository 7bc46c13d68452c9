# A right value read "Not found"

**Found by** the reviews tester. granite-3.3-2b-instruct quoted "Pets are not allowed" and answered No, and the cell read "Not found", in 3 of 5 right cells. granite-4.0-350m lost nearly every cell that way, in `extract` too.

**Cause.** A value that the second request rejected was dropped as absent. That request asked for Yes or No about the proposed answer "No", which the model took for the original question.

**Fix.** A rejected value stays, with the status `unsupported` and its closest passage. "Not found" now means only that the model gave no value, or "No" without any quotation. The check of a Boolean asks for Right or Wrong.
With the 2B model, that confirmed all 10 right cells of six one-line clauses and their opposites, and rejected both cells that quoted another clause.

**Cost.** For an absent clause, a cell more often shows a marked value from a similar clause instead of "Not found". `extract` reads the files of an unfinished run again.

**Changed test.** `ValueFromAClauseAboutAnotherMatterIsNotFound` asserted the dropping. `RejectedValueIsMarkedAndNeverNotFound` asserts that each of its cases is marked.
