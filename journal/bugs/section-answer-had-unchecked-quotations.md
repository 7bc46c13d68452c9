# The quotations of an answer by sections were not checked

**Found by** a reading of the known issues. The 350M model quoted "pets are welcome" from a lease without those words.

**Cause.** The check reads a record's prompt, and the last step's prompt has only the model's notes.

**Fix.** The run looks the answer's quotations up in each document, one at a time, before it stores the answer. `method` lists those that are not found, so the page, its export and `ask` all show them.

**Cost.** An answer with quotations reads its documents once more. An answer that a node of 0.3.0 finished still says that they were not checked.

**Tests.** `tests/reviews/test_section_quotations.py`, `SectionsTest.QuotationNeedsTheCurrentTextOfOneDocument`.
