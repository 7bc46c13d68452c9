# A PDF's text was dropped or changed where the page had two readings

Each rule chose the more common reading, and removed text without a warning. Now the text stays, with a warning if its meaning can change.

| Symptom | Fix | Cost |
|---|---|---|
| Fewer than five line numbers, or those of a transcript's wide margin, made prose a table | Two to four numbers count if they match the printed lines exactly. The margin is 22% of the width | A page's single line number stays in its line |
| "Inspection failed", the first line of each certificate, read once as a header. So did the title of a second amendment | A repeated line without a page number stays on each page if it is over 2 cm from the edge, or on a few or separate pages. It waits for the end of a paragraph | Such a real header costs its tokens on each page |
| ["1/1" in a corner](fraction-dropped-as-page-number.md) was dropped | It stays, except after a browser's address or the word "Page" | `[footer: 1/1]` |
| [A wavy signature](wavy-signature-deleted-a-name.md) deleted a name | A curved stroke across mostly capitalised words without digits deletes nothing, with a warning | The same for a wavy strike of "Late Charge" |
| "B rent" [read "Brent"](drop-cap-left-a-name.md) | A letter is a label if the page has the previous or next one in its size. Two possible readings give a warning | A single label or drop cap can still be misjoined, with that warning |

**Failed attempt.** Keeping every line that most pages lack repeated the chapter titles of two manuals on each page.

**Tests.** `tests/documents/test_documents_pdf_ambiguity.py`; 12 of its 14 cases failed before.
