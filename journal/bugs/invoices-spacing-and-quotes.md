# Invoices, spaced letters, redactions, flat XML and quoted mail were misread

**Found by** the clients tester, through `POST /v1/documents`. None had a warning.

| Symptom | Cause | Fix |
|---|---|---|
| A boxed invoice with one vertical rule read "Review 10 30" as one cell | Only rules made columns | A gutter before numbers, in three lines or more, is a rule in each row where no text crosses it |
| Letter spacing of 2 points gave "3 0 days" | Only four or more spaced characters were joined | In a letter-spaced phrase, fewer are joined if a space character beside them has the same gap |
| Text under a black highlight was read | The automatic colour counted as always visible | It is black there, unless the shading is dark |
| Word XML and `.fodt` passed as raw markup | They are valid text | They are refused with the formats to save them in |
| A lone "0" or "-500" near a page's edge vanished | It counted as a page number | Neither is one |
| "m²" became a reference to a small line that starts with "2" | Any raised number could be one | The exponent of a unit of length is none |
| A quoted offer read as the sender's own words | The HTML alternative has no ">" | A `blockquote` that mail programs mark as a quotation gets it |

**Limits.** Unruled columns of words inside a ruled one stay one cell. A PDF without space characters still needs four spaced characters.

**Tests.** The last seven of `tests/documents/test_documents_appearance.py`.
