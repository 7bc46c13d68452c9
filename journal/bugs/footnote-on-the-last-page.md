# A footnote was on the last page

Found by the clients tester. `extract` gave a value in a footnote of page 1 the last page.

**Cause.** The DOCX reader appended all notes after the last page break.

**Fix.** A footnote goes to the last boundary between paragraphs or tables on its page. So it precedes its reference if that paragraph continues on the next page.

**Open.** A page without such a boundary keeps its notes at the end, since they would split a sentence or table. Notes whose numbers restart still follow their section or paragraph.

**Tests.** `test_footnote_is_on_the_page_of_its_reference_and_splits_no_sentence`, and an expected failure in `tests/known_bugs/test_known_office_files.py`.
