# The model invented page numbers

Granite 3.3 2B got 0 of 7 questions about pages of real contracts right. A form feed is the prompt's only mark of a page, and the model gave the section's number.

| Option | Result |
|---|---|
| A page label in the clause's own line | Corrected 1 of 2 cases, and changes every prompt and its cached context |
| A hint in the question | 0 of 2 |
| **Chosen:** check "page N" as a citation, and show the page of its subject | Both wrong pages are reported |

A page number has no text to look up, so it is compared with the other citations of its sentence: quotations first, because a section can span pages and an amount can recur.
"It is on page 14" has none. Its subject is then the passage that best matches the question, which had the right page for 4 of 5 such questions.
Only an answer's first page gets that passage, because later ones are about something else. A page without a subject is not confirmed.

**Tests.** `CitationLocationsTest.PageMatchesOnlyIfItsSubjectIsOnIt`, `test_wrong_page_gets_the_page_of_the_best_passage`.
