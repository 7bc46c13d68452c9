# A search's excerpts shifted columns, and had wrong pages

**Found by** the conversations tester. In `Beta<TAB><TAB>1100`, the model read an overdue amount as paid. A Word file without page breaks was cited as page 1.
`/sources` confirmed page 1 and rejected the right page 3, and rejected a true quotation across two adjacent hits.

**Causes.** Runs of white space were reduced. Every hit had a page, and a marker before it. The check took the excerpts for documents of one page, which only the web page corrected.

**Fix.** Hits are inserted unchanged, and adjacent ones are one excerpt with the file's own white space. A file without page breaks has no page. The node finds the recorded hits in the prompt and takes their pages,
instead of parsing the markers, which a file can contain. The page's correction is gone.

**Cost.** A hit's `page` can be null. A hit that a tokenizer has normalized is not found in the prompt, so its page is unconfirmed.

**Tests.** `tests/search/test_search.py`.
