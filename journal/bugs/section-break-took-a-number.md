# A section break took a clause number

Every clause number was one too high in 6 of 67 public Word contracts, all of one publisher.

**Cause.** Word stores a section break as a paragraph, which has the style of the heading at which it was inserted. The reader numbered that paragraph.

**Fix.** A paragraph with a section break and no content gets no number, and does not count.

**Comparison.** Word was not available, so LibreOffice is the reference; the six contracts' own cross-references agree with it. Of 72 combinations of content, break and preceding block, the first version
differed in 6, all with a page break before the section break. It now agrees in all: a space or a tab is content, and a bookmark, an empty run or a page break is not.
Of 50 random sequences over four instances of one list, 7 differ, all with a `startOverride` on several levels. LibreOffice applies only an instance's first override, and the reader applies each level's once. That is unchanged,
because each `lvlOverride` names its own level; no real file has shown which one Word displays.

**Test.** `tests/documents/test_documents_numbering.py` compares 600 generated clause numbers with LibreOffice's.
