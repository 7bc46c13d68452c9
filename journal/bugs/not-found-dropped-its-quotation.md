# "Not found" dropped the clause that the model quoted

**Found by** the clients tester: for "No security deposit is required", the 2B model quoted that sentence and gave null. The cell read as if the lease were silent.

**Cause.** An empty value returned before the quotation was looked up.

**Fix.** The cell has that quotation as its closest passage, if the document has it.

**Cost.** A cell for an absent clause can offer an unrelated passage.

**Tests.** `FieldExtractionTest.AbsentValueKeepsTheQuotedClause`. `StatementOfAbsenceIsNull` now expects the passage too.
