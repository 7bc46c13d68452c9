# Another party's contract confirmed a quotation

"The Harlow agreement says …" was confirmed by Brindle's contract, and the page named that file only in a tooltip. A comment confirmed "was originally “…”".
The user's own $200,000 was "Not found in the document", and so were true amounts in sentences about two documents.

**Cause.** The check guessed from the answer's wording which document a sentence meant, and whether it meant a comment or deleted text.
Four rounds of fixes ([1](citations-of-other-documents.md), [2](citation-source-ignored.md), [3](replaced-term-reported-missing.md), [4](current-term-found-in-contract.md)) had grown that to 708 lines,
and each traded false confirmations for false alarms.

| Option | Result |
|---|---|
| Add the parties' names to each document's names | Fixes this wording, but not "the supplier's contract" or "the older one". Not built |
| Ask the model which document a sentence means | A second generation for each answer, by the model that is being checked. Not built |
| **Chosen:** search every document, and state where the text is | The 708 lines are gone. A location is a fact about the documents, so no wording makes it wrong |

The reader sees "The Harlow agreement says “…” [hosting.txt, page 2]". Text that is only in a comment, a deletion or the question has that label and another colour.
A question confirms only an amount: "What does Section 77 say?" must not confirm that section.

**Cost.** Nothing marks a wrong attribution in red. The reader, or the program, compares the answer with the label.

**Tests.** `CitationLocationsTest`, `tests/answers/test_citation_documents.py`, and `test_page_and_export_show_where_each_citation_is`.
